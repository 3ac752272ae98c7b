package pagestore

import (
	"reflect"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

// copyRangeInStages is copyRange with the current values first.
func copyRangeInStages(t *testing.T, source, target store.Store, keyRange keyspace.Range, through keyspace.Version, pageBytes int, betweenPages func()) {
	requireNoError(t, target.DropRange(keyRange))
	for remaining := keyRange; ; betweenPages() {
		entries, isDone, err := store.ExportState(source, remaining, through, pageBytes)
		requireNoError(t, err)
		if requireNoError(t, target.Import(through, entries)); isDone {
			break
		}
		remaining.Start = keyspace.GetSuccessor(entries[len(entries)-1].Key)
	}
	ranges := keyspace.NewRangeSet(keyRange)
	for page := (store.HistoryPage{}); !page.IsDone; betweenPages() {
		var err error
		page, err = source.(*Store).ExportHistory(ranges, through, page.Next, pageBytes)
		requireNoError(t, err)
		for part := range slices.Chunk(page.Values, 20) {
			requireNoError(t, target.(*Store).ImportHistory(part))
		}
	}
	requireNoError(t, target.RaiseFloors(source.GetFloors().Restrict(ranges)))
}

// reimportRangeInStages copies a range through a second store, while the subject applies commits and writes a checkpoint.
func (d *differential) reimportRangeInStages() {
	keyRange, pageBytes, through := d.generator.DrawRange(), 1<<(8+d.generator.IntN(10)), d.applied
	other := openStore(d.t, d.options.Open, vfs.NewMem(), "store")
	defer other.Close()
	copyRangeInStages(d.t, d.subject, other, keyRange, through, pageBytes, func() {})
	wait, err := d.subject.BeginCheckpoint(strconv.AppendUint(nil, d.applied, 10))
	requireNoError(d.t, err)
	remainingCount := 6
	copyRangeInStages(d.t, other, d.subject, keyRange, through, pageBytes, func() {
		if remainingCount--; remainingCount >= 0 {
			d.applyCommits()
		}
		if remainingCount == 2 {
			requireNoError(d.t, wait(d.t.Context()))
			wait, err = d.subject.BeginCheckpoint(strconv.AppendUint(nil, d.applied, 10))
			requireNoError(d.t, err)
		}
	})
	requireNoError(d.t, wait(d.t.Context()))
	writeCheckpoint(d.t, d.subject, strconv.AppendUint(nil, d.applied, 10))
	d.compareReads(keyRange)
}

func TestRangesImportedInStagesMatchPebbleStore(t *testing.T) {
	compareWithPebbleStore(t, func(d *differential) []func() { return []func(){d.reimportRangeInStages, d.reimportRangeInStages} })
}

// transferSource is a store with stored old values above oldVersion.
type transferSource struct {
	store.Store
	workload   *folderWorkload
	oldVersion keyspace.Version
	// hook is nil, or runs once before the next file operation of the kind for which the source was opened.
	hook atomic.Pointer[func()]
}

func openTransferSource(t *testing.T, kind errorfs.OpKind) *transferSource {
	source := &transferSource{}
	source.Store = openStore(t, smallOptions.Open, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind {
			if hook := source.hook.Swap(nil); hook != nil {
				(*hook)()
			}
		}
		return nil
	})), "store")
	source.workload = newFolderWorkload(t, 2000, source.Apply)
	source.oldVersion = source.workload.version
	requireNoError(t, source.Apply(source.workload.drawMoves(500)))
	settleStore(t, source.Store)
	return source
}

// checkCopy copies keyRange to a new store, and compares both at oldVersion. It calls beforeHistory after the only page of current values.
func (s *transferSource) checkCopy(t *testing.T, keyRange keyspace.Range, beforeHistory func()) {
	expected, through := scanRange(t, s.Store, s.oldVersion, keyRange), s.workload.version
	target := openStore(t, smallOptions.Open, vfs.NewMem(), "store")
	defer target.Close()
	entries, _, err := store.ExportState(s.Store, keyRange, through, 1<<30)
	requireNoError(t, err)
	requireNoError(t, target.Import(through, entries))
	beforeHistory()
	page, err := s.Store.(*Store).ExportHistory(keyspace.NewRangeSet(keyRange), through, store.HistoryCursor{}, 1<<30)
	requireNoError(t, err)
	requireNoError(t, target.(*Store).ImportHistory(page.Values))
	if actual := scanRange(t, target, s.oldVersion, keyRange); len(page.Values) == 0 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("the copy of %d old values has %d entries at version %d, which differ from the %d expected", len(page.Values), len(actual), s.oldVersion, len(expected))
	}
}

func TestExportOfOldValuesDoesNotWaitForAStalledWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, startTime := openTransferSource(t, errorfs.OpFileWriteAt), time.Now()
		defer source.Close()
		requireNoError(t, source.Apply(source.workload.drawMoves(1)))
		var checkpoint sync.WaitGroup
		defer checkpoint.Wait()
		source.checkCopy(t, keyspace.FullRange, func() {
			source.hook.Store(new(func() { time.Sleep(time.Minute) }))
			checkpoint.Go(func() { writeCheckpoint(t, source.Store, nil) })
			synctest.Wait()
		})
		if elapsed := time.Since(startTime); elapsed >= time.Minute || source.hook.Load() != nil {
			t.Errorf("the copy took %v, expected it to end during a stalled write of 1m0s", elapsed)
		}
	})
}

// The segments are filtered, moved and removed between the lookup of the first stored one and its read.
func TestExportOfOldValuesSurvivesTheReclamationOfItsSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := openTransferSource(t, errorfs.OpFileReadAt)
		defer source.Close()
		entries := scanRange(t, source.Store, source.oldVersion, keyspace.FullRange)
		pinned := keyspace.Range{End: entries[len(entries)/8].Key}
		source.checkCopy(t, pinned, func() {
			synctest.Wait()
			source.hook.Store(new(func() {
				requireNoError(t, source.RaiseFloors(versionmap.New(source.workload.version).Set(pinned, 0)))
				reclaimAll(t, source.Store, source.workload.version)
				_, _, err := source.Store.(*Store).RetireFiles()
				requireNoError(t, err)
				settleStore(t, source.Store)
			}))
		})
		if source.hook.Load() != nil {
			t.Error("the export has read no file")
		}
	})
}
