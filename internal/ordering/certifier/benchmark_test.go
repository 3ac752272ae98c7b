package certifier_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifiertest"
)

// Each entry advances log time by 1 ms, so the traffic is 50,000 records per second.
const benchmarkBatchSize = 50

// BenchmarkApply times Apply with 16 million keys of history, checkpoints and the outcome store.
// One iteration is one batch; use -benchtime 20000x.
func BenchmarkApply(b *testing.B) {
	defer heapsize.StartTuning()()
	for _, test := range []struct {
		name    string
		options certifiertest.Options
		// oldPercent of the records have a snapshot that is 10 s old.
		oldPercent int
	}{
		{"standard", certifiertest.Options{ObjectCount: 2_000_000}, 0},
		{"fleet", certifiertest.Options{ObjectCount: 60_000_000}, 0},
		{"old", certifiertest.Options{ObjectCount: 2_000_000}, 10},
		{"paged", certifiertest.Options{ObjectCount: 2_000_000, IsPaged: true}, 0},
		{"old-paged", certifiertest.Options{ObjectCount: 2_000_000, IsPaged: true}, 10},
		{"chosen-ids", certifiertest.Options{ObjectCount: 2_000_000, HasChosenIDs: true}, 0},
	} {
		b.Run(test.name, func(b *testing.B) {
			runApplyBenchmark(b, certifiertest.NewRecordGenerator(b, test.options), test.oldPercent)
		})
	}
}

func generateEntry(generator *certifiertest.RecordGenerator, marks *topologypb.Watermarks, oldPercent int) []byte {
	if marks.LogIndex%1000 == 0 {
		floor := &certifierpb.Command_SetFeedFloor{SetFeedFloor: &certifierpb.SetFeedFloor{Version: marks.Version}}
		return certifier.StampEntry(certifier.EntryTime{}, certifier.EncodeCommand(&certifierpb.Command{Kind: floor}))
	}
	records := make([][]byte, benchmarkBatchSize)
	for index := range records {
		age := uint64(250)
		if rand.N(100) < oldPercent {
			age = 500_000
		}
		records[index] = generator.AppendRecord(make([]byte, 0, 1024), marks.Version-min(age, marks.Version-1))
	}
	return certifier.StampEntry(certifier.EntryTime{ElapsedMs: 1}, certifier.EncodeRuns(certifier.Run{Ref: object.BatchRef{GroupID: 1, BatchID: 2}, Records: records}))
}

func getHistoryBytes(b *testing.B, registry *prometheus.Registry) float64 {
	families, err := registry.Gather()
	for _, family := range families {
		if family.GetName() == "quire_certifier_history_bytes" {
			return family.Metric[0].GetGauge().GetValue()
		}
	}
	b.Fatalf("the registry has no gauge of the history's size; error: %v", err)
	return 0
}

func runApplyBenchmark(b *testing.B, generator *certifiertest.RecordGenerator, oldPercent int) {
	registry := prometheus.NewRegistry()
	machine, err := certifier.Open(certifier.Config{FS: vfs.Default, Directory: b.TempDir(), InitialMap: &topologypb.ClusterMap{}, Metrics: registry})
	if err != nil {
		b.Fatal(err)
	}
	defer machine.Close()
	var entryBytes int
	var durations []time.Duration
	nextEntry := generateEntry(generator, machine.GetWatermarks(), oldPercent)
	applyBatch := func() {
		marks, entry := machine.GetWatermarks(), nextEntry
		// Generating the next entry stands for the time that replication takes.
		machine.Prepare(marks.LogIndex+1, entry)
		nextEntry = generateEntry(generator, marks, oldPercent)
		startTime := time.Now()
		if _, err := machine.Apply(marks.LogIndex+1, entry); err != nil {
			b.Fatal(err)
		}
		durations, entryBytes = append(durations, time.Since(startTime)), entryBytes+len(entry)
	}
	for machine.GetWatermarks().ConflictFloor == keyspace.InitialVersion {
		applyBatch()
	}
	durations, entryBytes = durations[:0], 0
	firstVersion := machine.GetVersion()
	for b.Loop() {
		applyBatch()
	}
	var total time.Duration
	for _, duration := range durations {
		total += duration
	}
	slices.Sort(durations)
	recordCount := float64(len(durations) * benchmarkBatchSize)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(total)/recordCount, "ns/record")
	b.ReportMetric(float64(durations[len(durations)*999/1000].Microseconds()), "p999-us/batch")
	b.ReportMetric(float64(entryBytes)/recordCount, "log-B/record")
	b.ReportMetric(getHistoryBytes(b, registry)/(1<<20), "history-MiB")
	b.ReportMetric(100*(1-float64(machine.GetVersion()-firstVersion)/recordCount), "abort-%")
}
