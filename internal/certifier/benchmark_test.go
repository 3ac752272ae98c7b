package certifier

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/topology/topologypb"
)

// folderWorkload generates folder transactions at 50,000 per second of log time.
type folderWorkload struct {
	folderCount int
	// oldPercent of the records have a snapshot that is 10 s old.
	oldPercent int
	// isPaged makes the range a part of the folder.
	isPaged      bool
	hasChosenIDs bool

	random  *rand.Rand
	folders []string
}

const benchmarkBatchSize = 50

func (w *folderWorkload) generateName(minLength, maxLength int) string {
	name := make([]byte, minLength+w.random.IntN(maxLength-minLength+1))
	for index := range name {
		name[index] = 'a' + byte(w.random.Uint32()%26)
	}
	return string(name)
}

func (w *folderWorkload) generateFolders() {
	w.random = rand.New(rand.NewPCG(1, 2))
	var depths []int
	for len(w.folders) < w.folderCount {
		if len(w.folders) < 200 {
			w.folders, depths = append(w.folders, "tenants/"+w.generateName(8, 12)+"/"), append(depths, 2)
		} else if parent := w.random.IntN(len(w.folders)); depths[parent] < 8 {
			w.folders, depths = append(w.folders, w.folders[parent]+w.generateName(8, 16)+"/"), append(depths, depths[parent]+1)
		}
	}
}

func (w *folderWorkload) generateEntry(version uint64) []byte {
	records := make([]Record, benchmarkBatchSize)
	for index := range records {
		age := uint64(250)
		if w.random.IntN(100) < w.oldPercent {
			age = 500_000
		}
		record := newGeneratedRecord(version-min(age, version-1), w.random.Uint64())
		if w.hasChosenIDs {
			record.ID.Snapshot = 0
		}
		source, destination := w.folders[w.random.IntN(len(w.folders))], w.folders[w.random.IntN(len(w.folders))]
		record.WriteKeys = []string{source + "manifest.json"}
		for range 6 {
			name := w.generateName(8, 60)
			record.WriteKeys = append(record.WriteKeys, source+name, destination+name+"2")
		}
		slices.Sort(record.WriteKeys)
		record.ReadKeys, record.ReadRanges = record.WriteKeys, []keyspace.Range{keyspace.NewPrefixRange(source)}
		if w.isPaged {
			record.ReadRanges[0] = keyspace.Range{Start: source + "ga", End: source + "gb"}
		}
		records[index] = record
	}
	return encodeRecords(1, records...)
}

// BenchmarkApply times Apply with 16 million keys of history, checkpoints and the outcome store.
// One iteration is one batch; use -benchtime 20000x.
func BenchmarkApply(b *testing.B) {
	for _, workload := range []folderWorkload{
		{folderCount: 40_000},
		{folderCount: 1_200_000},
		{folderCount: 40_000, oldPercent: 10},
		{folderCount: 40_000, isPaged: true},
		{folderCount: 40_000, oldPercent: 10, isPaged: true},
		{folderCount: 40_000, hasChosenIDs: true},
	} {
		name := fmt.Sprintf("folders=%d,old=%d,paged=%t,chosen=%t", workload.folderCount, workload.oldPercent, workload.isPaged, workload.hasChosenIDs)
		b.Run(name, func(b *testing.B) { runApplyBenchmark(b, &workload) })
	}
}

func runApplyBenchmark(b *testing.B, workload *folderWorkload) {
	workload.generateFolders()
	machine, err := Open(Config{FS: vfs.Default, Directory: b.TempDir(), InitialMap: &topologypb.ClusterMap{}})
	requireNoError(b, err)
	defer machine.Close()
	var entryBytes int
	var durations []time.Duration
	applyBatch := func() {
		marks := machine.GetWatermarks()
		entry := workload.generateEntry(marks.Version)
		if marks.LogIndex%1000 == 0 {
			entry = encodeCommand(0, &certifierpb.SetFeedFloor{Version: marks.Version})
		}
		startTime := time.Now()
		_, err := machine.Apply(marks.LogIndex+1, entry)
		durations, entryBytes = append(durations, time.Since(startTime)), entryBytes+len(entry)
		requireNoError(b, err)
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
	b.ReportMetric(float64(machine.history.GetMemoryBytes()>>20), "history-MiB")
	b.ReportMetric(100*(1-float64(machine.GetVersion()-firstVersion)/recordCount), "abort-%")
}
