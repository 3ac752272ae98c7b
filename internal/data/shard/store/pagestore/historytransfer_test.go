package pagestore

import (
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard/store"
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
