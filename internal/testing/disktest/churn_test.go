package disktest

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/history"
	"github.com/palisade-docs/quire/internal/testing/scenario"
)

const manifestCount, manifestBytes = 8, 30 << 10

// measureServerHeap returns the live bytes that nodes have allocated, apart from their in-memory disks.
func measureServerHeap() (byteCount int64) {
	// A profile describes the heap as of the cycle before the last.
	runtime.GC()
	runtime.GC()
	recordCount, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, recordCount+1000)
	recordCount, _ = runtime.MemProfile(records, false)
	for _, record := range records[:recordCount] {
		isServer := true
		for frames, hasMore := runtime.CallersFrames(record.Stack()), true; hasMore && isServer; {
			var frame runtime.Frame
			frame, hasMore = frames.Next()
			for _, name := range []string{"/pebble/v2/vfs.", "/internal/testing/chaos.", "/internal/testing/history.", "/internal/testing/disktest.", "testing."} {
				isServer = isServer && !strings.Contains(frame.Function, name)
			}
		}
		if isServer {
			// Objects below the sampling rate stand for that many bytes.
			byteCount += max(record.InUseBytes(), record.InUseObjects()*int64(runtime.MemProfileRate))
		}
	}
	return byteCount
}

// Under overwrites, deletes and abandoned uploads, each kind of file and the heap stop growing.
func TestSteadyChurnLevelsOff(t *testing.T) {
	const (
		// phaseDuration spans the slowest reclamation, that of journals at the checkpoints of a replica.
		phaseDuration = 70 * time.Second
		// The key space and the stores reach their sizes within baselinePhase+1 phases. Growth at a
		// constant rate would make the last phase 1.5 times that one.
		phaseCount, baselinePhase = 6, 3
		maxGrowthPercent          = 25
		// Packs and the rows of the chunk index vary with the pins and the collection cycles by more than
		// maxGrowthPercent. They are bounded by these durations of writes, of the 420 s that the test writes.
		maxPackSeconds, maxIndexSeconds, indexRowBytes = 45, 150, 20
		maxCollectionPause                             = 90 * time.Second
		// The outcome of a chosen id is permanent data of this size, and is not counted as growth.
		chosenIDBytes = 29
		// The live bodies are about 2% of the stored bytes.
		maxFinalPackPercent           = 5
		churnSeconds                  = phaseCount * int64(phaseDuration/time.Second)
		heapName, chunkIndexDirectory = "heap", "blob/chunks/index"
	)
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 64 << 10
	options := scenario.Options{NodeCount: 3, Seed: 6, DiskBytes: 256 << 20, OutcomeRetention: 30 * time.Second, IsSerial: true}
	// A pin keeps garbage for its lifetime, so the default of up to 3 minutes would outlast a phase.
	options.MaxSnapshotLifetime = 2 * scenario.ReadWindow
	runScenario(t, options, func(t *testing.T, f *fixture) {
		client, manifestKey := f.ConnectClient(), f.GenerateID()
		directories := []string{packDirectory, chunkIndexDirectory, "blob/batches", "shard/store", "shard/journal", "voter/log", "voter/state"}
		var peaks [phaseCount]map[string]int64
		for phase := range peaks {
			peaks[phase] = map[string]int64{}
			for second := range int(phaseDuration / time.Second) {
				body := f.GenerateBody(100 << 10)
				abandoned := chaos.NewPut(f.GenerateID(), body)
				if upload, _ := client.UploadFrom(t.Context(), &abandoned, bytes.NewReader(body)); upload != nil {
					upload.Release()
				}
				f.rewriteManifest(client, manifestKey)
				time.Sleep(time.Second)
				for _, directory := range directories {
					byteCount := f.measureBytes(directory)
					if directory == "voter/state" {
						byteCount -= chosenIDBytes * int64(f.SumMetric("quire_certifier_chosen_ids", f.ListNodesExcept()...))
					}
					peaks[phase][directory] = max(peaks[phase][directory], byteCount)
				}
				if second%10 == 9 {
					// The outcomes would expire before the end of the test.
					if err := f.Load.ResolveUndecided(t.Context()); err != nil {
						t.Fatal(err)
					}
					peaks[phase][heapName] = max(peaks[phase][heapName], measureServerHeap())
				}
			}
		}
		storedBytes := int64(f.SumMetric("quire_blob_stored_chunk_bytes_total", f.ListNodesExcept()...))
		chunkCount := int64(f.SumMetric("quire_blob_chunk_writes_total", f.ListNodesExcept()...))
		for _, name := range append(directories, heapName) {
			baseline, last := peaks[baselinePhase][name], peaks[phaseCount-1][name]
			limit := baseline * (100 + maxGrowthPercent) / 100
			switch name {
			case packDirectory:
				limit = storedBytes * maxPackSeconds / churnSeconds
			case chunkIndexDirectory:
				limit = chunkCount * indexRowBytes * int64(options.NodeCount) * maxIndexSeconds / churnSeconds
			}
			if t.Logf("peak bytes of %s: %d, and then %d, with a limit of %d", name, baseline, last, limit); baseline == 0 || last > limit {
				t.Errorf("%s has not leveled off", name)
			}
		}

		// Without the pins, even a slow leak shows.
		f.Load.StopWorkers()
		if err := f.Load.ResolveUndecided(t.Context()); err != nil {
			t.Fatal(err)
		}
		f.WaitUntil("the packs hold only live bodies", maxCollectionPause+collectionTimeout, func() bool {
			return f.measureBytes(packDirectory) <= storedBytes*maxFinalPackPercent/100
		})
	})
}

// rewriteManifest commits large inline bodies and long keys, which fill the logs and journals.
func (f *fixture) rewriteManifest(client *chaos.Client, key string) {
	var queries []history.Query
	var puts []chaos.Write
	for index := range manifestCount {
		put := chaos.NewPut(fmt.Sprint(key, index), f.GenerateBody(manifestBytes))
		queries, puts = append(queries, history.Query{Key: put.Key}), append(puts, put)
	}
	for range 40 {
		queries = append(queries, history.Query{Key: hex.EncodeToString(f.GenerateBody(500))})
	}
	transaction := client.Begin("", 0)
	if transaction.Read(f.T.Context(), queries...).Error == "" {
		transaction.Commit(f.T.Context(), puts...)
	}
}
