package storetest

import (
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

// history drives one store as a replica would. A second store is the source of its imports.
type history struct {
	t         *rapid.T
	parent    *testing.T
	open      store.OpenFunc
	generator Generator

	fs              *vfs.MemFS
	subject, source store.Store
	model           Model
	applied         keyspace.Version
	// checkpointVersion is the version in the last checkpoint.
	checkpointVersion keyspace.Version
}

func checkRandomHistory(parent *testing.T, t *rapid.T, open store.OpenFunc) {
	h := &history{t: t, parent: parent, open: open, fs: vfs.NewCrashableMem(), applied: keyspace.InitialVersion}
	h.generator = NewGenerator(rapid.Uint64().Draw(t, "seed"))
	h.subject, h.source = openStore(t, open, h.fs), openStore(t, open, vfs.NewMem())
	defer func() { _, _ = h.subject.Close(), h.source.Close() }()
	h.writeCheckpoint()
	actions := []func(){h.applyCommits, h.applyCommits, h.applyCommits, h.raiseFloors, h.reclaim, h.writeCheckpoint, h.crash, h.reimportRange}
	// Repeated sums of one range use what the store has cached for its bounds.
	summedRange := h.generator.DrawRange()
	for _, index := range rapid.SliceOfN(rapid.IntRange(0, len(actions)-1), 8, 20).Draw(t, "actions") {
		actions[index]()
		for range 3 {
			h.checkReads()
			version := h.generator.DrawVersion(h.subject.GetFloors().GetMax(summedRange), h.applied)
			h.checkUsage(version, summedRange, h.model.List(version, summedRange))
		}
	}
	h.reclaim()
}

func (h *history) applyCommits() {
	var commits []object.Commit
	for range 1 + h.generator.IntN(40) {
		h.applied += 1 + h.generator.Uint64N(2)
		commits = append(commits, h.generator.DrawCommit(h.applied))
	}
	h.model.Commits = append(h.model.Commits, commits...)
	requireNoError(h.t, h.subject.Apply(commits))
	requireNoError(h.t, h.source.Apply(commits))
}

// raiseFloors raises all floors, sometimes except in a pinned range.
func (h *history) raiseFloors() {
	floors := versionmap.New(h.generator.DrawVersion(1, h.applied))
	if h.generator.IntN(2) == 0 {
		floors = floors.Set(h.generator.DrawRange(), 1+h.generator.Uint64N(h.applied))
	}
	expected := h.subject.GetFloors().Raise(floors)
	requireNoError(h.t, h.subject.RaiseFloors(floors))
	if !h.subject.GetFloors().Equal(expected) {
		h.t.Fatalf("floors are %v, expected %v", h.subject.GetFloors(), expected)
	}
}

// reclaim checks that no dead version remains where the floor has passed every write.
func (h *history) reclaim() {
	requireNoError(h.t, reclaimAll(h.subject, h.applied))
	floors := h.subject.GetFloors()
	entries, _, err := h.subject.Export(keyspace.FullRange, h.applied, store.Cursor{}, math.MaxInt)
	requireNoError(h.t, err)
	for _, entry := range entries {
		if floors.Get(entry.Key) == h.applied && h.model.Get(h.applied, entry.Key).Version != entry.Version {
			h.t.Fatalf("dead version %d of key %q remains below floor %d", entry.Version, entry.Key, h.applied)
		}
	}
}

func (h *history) writeCheckpoint() {
	h.checkpointVersion = h.applied
	requireNoError(h.t, writeCheckpoint(h.parent, h.subject, strconv.AppendUint(nil, h.applied, 10)))
}

// crash loses the unsynced writes and replays the commits above the checkpoint, with reclamation
// in between. Sometimes the store is ahead of the version from which the replay starts.
func (h *history) crash() {
	if h.generator.IntN(2) == 0 {
		requireNoError(h.t, writeCheckpoint(h.parent, h.subject, strconv.AppendUint(nil, h.checkpointVersion, 10)))
	}
	h.fs = h.fs.CrashClone(vfs.CrashCloneCfg{})
	requireNoError(h.t, h.subject.Close())
	h.subject = openStore(h.t, h.open, h.fs)
	metadata, err := h.subject.ReadMetadata()
	requireNoError(h.t, err)
	if string(metadata) != strconv.FormatUint(h.checkpointVersion, 10) {
		h.t.Fatalf("metadata is %q, expected %d", metadata, h.checkpointVersion)
	}
	for _, commit := range h.model.GetChanges(keyspace.FullRange, h.checkpointVersion, h.applied) {
		requireNoError(h.t, h.subject.Apply([]object.Commit{commit}))
		if h.generator.IntN(10) == 0 {
			requireNoError(h.t, reclaimAll(h.subject, commit.Version))
		}
	}
}

// reimportRange drops a range and imports it again in small pages, under new commits and reclamation.
func (h *history) reimportRange() {
	keyRange, through := h.generator.DrawRange(), h.applied
	requireNoError(h.t, h.source.RaiseFloors(versionmap.New(1+h.generator.Uint64N(through))))
	requireNoError(h.t, h.subject.DropRange(keyRange))
	if entries, err := scanAll(h.subject, through, keyRange); err != nil || len(entries) > 0 || h.subject.GetFloors().GetMax(keyRange) > 0 {
		h.t.Fatalf("dropped range %v has %d entries and floors %v; error: %v", keyRange, len(entries), h.subject.GetFloors(), err)
	}
	for cursor, isDone := (store.Cursor{}), false; !isDone; {
		entries, isLastPage, err := h.source.Export(keyRange, through, cursor, 1+h.generator.IntN(2000))
		requireNoError(h.t, err)
		requireNoError(h.t, h.subject.Import(through, entries))
		if isDone = isLastPage; !isDone {
			cursor = store.Cursor{Key: entries[len(entries)-1].Key, Version: entries[len(entries)-1].Version}
		}
		if h.generator.IntN(5) == 0 {
			h.applyCommits()
			requireNoError(h.t, h.subject.RaiseFloors(versionmap.New(h.applied).Set(keyRange, 0)))
			requireNoError(h.t, reclaimAll(h.subject, h.applied))
			requireNoError(h.t, reclaimAll(h.source, h.applied))
		}
	}
	requireNoError(h.t, h.subject.RaiseFloors(h.source.GetFloors().Restrict(keyspace.NewRangeSet(keyRange))))
	h.writeCheckpoint()
}

// checkReads compares a scan that skips ahead at random, and a get, with the model.
func (h *history) checkReads() {
	keyRange := h.generator.DrawRange()
	version := h.generator.DrawVersion(h.subject.GetFloors().GetMax(keyRange), h.applied)
	expected := h.model.List(version, keyRange)
	h.checkUsage(version, keyRange, expected)
	err := h.subject.Scan(version, keyRange, func(entry object.Entry) (resumeAt string) {
		if len(expected) == 0 || !AreEntriesEqual(expected[:1], []object.Entry{entry}) {
			h.t.Fatalf("scan of %v at version %d returned %+v, expected the first of %+v", keyRange, version, entry, expected)
		}
		if expected = expected[1:]; h.generator.IntN(40) == 0 {
			resumeAt = max(h.generator.DrawKey(), keyspace.GetSuccessor(entry.Key))
		}
		for len(expected) > 0 && expected[0].Key < resumeAt {
			expected = expected[1:]
		}
		return resumeAt
	})
	if err != nil || len(expected) > 0 {
		h.t.Fatalf("scan of %v at version %d missed %+v; error: %v", keyRange, version, expected, err)
	}
	var entries []object.Entry
	for range 8 {
		if key := h.generator.DrawKey(); keyRange.Contains(key) {
			entries, expected = append(entries, object.Entry{Key: key}), append(expected, h.model.Get(version, key))
		}
	}
	if err := h.subject.Get(version, entries); err != nil || !AreEntriesEqual(entries, expected) {
		h.t.Fatalf("get at version %d returned %+v, expected %+v; error: %v", version, entries, expected, err)
	}
}

func (h *history) checkUsage(version keyspace.Version, keyRange keyspace.Range, entries []object.Entry) {
	source, hasSums := h.subject.(store.UsageReader)
	if !hasSums {
		return
	}
	var expected object.Usage
	for _, entry := range entries {
		expected = expected.Add(object.GetUsage(entry.Descriptor))
	}
	if actual, _, err := source.SumUsage(version, keyRange, time.Time{}); err != nil || actual != expected {
		h.t.Fatalf("usage of %v at version %d is %+v, expected %+v; error: %v", keyRange, version, actual, expected, err)
	}
}
