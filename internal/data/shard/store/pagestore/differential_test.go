package pagestore

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/store/pebblestore"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

func scanRange(t testing.TB, source store.Reader, version keyspace.Version, keyRange keyspace.Range) (entries []object.Entry) {
	t.Helper()
	requireNoError(t, source.Scan(version, keyRange, func(entry object.Entry) string {
		entries = append(entries, storetest.CloneEntry(entry))
		return ""
	}))
	return entries
}

// copyRange imports keyRange in pages of pageBytes, and calls betweenPages after each.
func copyRange(t testing.TB, source, target store.Store, keyRange keyspace.Range, through keyspace.Version, pageBytes int, betweenPages func()) {
	requireNoError(t, target.DropRange(keyRange))
	for cursor := (store.Cursor{}); ; betweenPages() {
		entries, isDone, err := source.Export(keyRange, through, cursor, pageBytes)
		requireNoError(t, err)
		requireNoError(t, target.Import(through, entries))
		if isDone {
			break
		}
		cursor = store.Cursor{Key: entries[len(entries)-1].Key, Version: entries[len(entries)-1].Version}
	}
	requireNoError(t, target.RaiseFloors(source.GetFloors().Restrict(keyspace.NewRangeSet(keyRange))))
}

// differential applies one history to a page store and to a pebblestore that keeps every version.
type differential struct {
	t                  *testing.T
	generator          storetest.Generator
	options            Options
	disk               *vfs.MemFS
	subject, reference store.Store
	commits            []object.Commit
	applied            keyspace.Version
	pinnedRange        keyspace.Range
	// onWrite is called before each change to the subject's files.
	onWrite chan func()
	// guard, if set, reports the free space to the subject.
	guard *disk.Guard
}

func (d *differential) openSubject() {
	onWrite := make(chan func(), 1)
	d.onWrite = onWrite
	d.subject = openStore(d.t, bindGuard(d.options, d.guard), errorfs.Wrap(d.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			select {
			case action := <-onWrite:
				action()
			default:
			}
		}
		return nil
	})), "store")
}

func (d *differential) applyCommits() {
	first := len(d.commits)
	for range 1 + d.generator.IntN(60) {
		d.applied++
		commit := d.generator.DrawCommit(d.applied)
		if mutation := &commit.Mutations[0]; d.generator.IntN(20) == 0 {
			mutation.Descriptor = bytes.Repeat(mutation.Descriptor, d.generator.IntN(100))
		}
		d.commits = append(d.commits, commit)
	}
	requireNoError(d.t, d.subject.Apply(d.commits[first:]))
	requireNoError(d.t, d.reference.Apply(d.commits[first:]))
}

// raiseFloors keeps a pin on one range through many calls.
func (d *differential) raiseFloors() {
	if d.generator.IntN(6) == 0 {
		d.pinnedRange = d.generator.DrawRange()
	}
	requireNoError(d.t, d.subject.RaiseFloors(versionmap.New(d.applied-d.generator.Uint64N(min(d.applied, 200))).Set(d.pinnedRange, 0)))
	reclaimAll(d.t, d.subject, d.applied)
}

// writeCheckpoint changes the store between the start of the checkpoint and its writes.
func (d *differential) writeCheckpoint() {
	wait, err := d.subject.BeginCheckpoint(strconv.AppendUint(nil, d.applied, 10))
	requireNoError(d.t, err)
	d.applyCommits()
	d.raiseFloors()
	requireNoError(d.t, wait(d.t.Context()))
}

// cutPower keeps a random part of the unsynced writes at a random point of a checkpoint.
func (d *differential) cutPower() {
	config := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * d.generator.IntN(3), RNG: rand.New(rand.NewPCG(d.generator.Uint64(), 0))}
	clones, remainingCount, disk, onWrite := make(chan *vfs.MemFS, 1), d.generator.IntN(1<<d.generator.IntN(9)), d.disk, d.onWrite
	var countDown func()
	countDown = func() {
		if remainingCount--; remainingCount < 0 {
			clones <- disk.CrashClone(config)
		} else {
			onWrite <- countDown
		}
	}
	onWrite <- countDown
	d.writeCheckpoint()
	requireNoError(d.t, d.subject.Close())
	if len(clones) == 0 {
		clones <- disk.CrashClone(config)
	}
	d.disk = <-clones
	d.openSubject()
	metadata, err := d.subject.ReadMetadata()
	requireNoError(d.t, err)
	version, _ := strconv.Atoi(string(metadata))
	requireNoError(d.t, d.subject.Apply(d.commits[max(version-1, 0):]))
}

// reimportRange copies a range from the reference, or through a second page store.
func (d *differential) reimportRange() {
	keyRange, pageBytes := d.generator.DrawRange(), 1<<(8+d.generator.IntN(10))
	if d.generator.IntN(2) == 0 {
		remainingCount := 3
		copyRange(d.t, d.reference, d.subject, keyRange, d.applied, pageBytes, func() {
			if remainingCount--; remainingCount >= 0 {
				d.applyCommits()
			}
		})
	} else {
		other := openStore(d.t, d.options.Open, vfs.NewMem(), "store")
		defer other.Close()
		copyRange(d.t, d.subject, other, keyRange, d.applied, pageBytes, func() {})
		copyRange(d.t, other, d.subject, keyRange, d.applied, pageBytes, func() {})
	}
	writeCheckpoint(d.t, d.subject, strconv.AppendUint(nil, d.applied, 10))
}

func (d *differential) compareReads(keyRange keyspace.Range) {
	floor := d.subject.GetFloors().GetMax(keyRange)
	for _, version := range []keyspace.Version{floor, d.generator.DrawVersion(floor, d.applied)} {
		if !storetest.AreEntriesEqual(scanRange(d.t, d.subject, version, keyRange), scanRange(d.t, d.reference, version, keyRange)) {
			d.t.Fatalf("the scans of %v at version %d differ", keyRange, version)
		}
		var actual, expected []object.Entry
		for range 40 {
			if key := d.generator.DrawKey(); keyRange.Contains(key) {
				actual, expected = append(actual, object.Entry{Key: key}), append(expected, object.Entry{Key: key})
			}
		}
		requireNoError(d.t, d.subject.Get(version, actual))
		requireNoError(d.t, d.reference.Get(version, expected))
		if !storetest.AreEntriesEqual(actual, expected) {
			d.t.Fatalf("Get at version %d returned %+v, expected %+v", version, actual, expected)
		}
	}
}

func TestMatchesPebbleStoreThroughPowerLosses(t *testing.T) {
	compareWithPebbleStore(t, func(*differential) []func() { return nil })
}

func compareWithPebbleStore(t *testing.T, listExtraActions func(*differential) []func()) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			d := &differential{t: t, generator: storetest.NewGenerator(seed), disk: vfs.NewCrashableMem(), applied: keyspace.InitialVersion}
			drawSize := func(low int) int { return low << d.generator.IntN(5) }
			d.options = Options{
				WorkerCount: 2, CacheBytes: int64(drawSize(2 << 10)), HistoryBytes: int64(drawSize(1 << 10)), PageBytes: drawSize(64),
				GroupPageCount: drawSize(2), SegmentBytes: drawSize(256), FileBytes: drawSize(1 << 10),
			}
			d.reference = openStore(t, pebblestore.Open, vfs.NewMem(), "store")
			d.openSubject()
			defer func() { _, _ = d.subject.Close(), d.reference.Close() }()
			actions := []func(){d.applyCommits, d.applyCommits, d.raiseFloors, d.raiseFloors, d.writeCheckpoint, d.writeCheckpoint, d.cutPower, d.reimportRange}
			actions = append(actions, listExtraActions(d)...)
			for range 60 {
				actions[d.generator.IntN(len(actions))]()
				d.compareReads(d.generator.DrawRange())
				if !d.pinnedRange.IsEmpty() {
					d.compareReads(d.pinnedRange)
				}
			}
		})
	}
}
