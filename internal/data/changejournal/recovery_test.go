package changejournal

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
)

// Whatever Open skips, IndexOlderSegments ends in the state of a full scan, also across range changes and damage.
func TestIndexingInTwoStepsEqualsFullScan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, rapid.Uint64().Draw(t, "seed"), Config{MaxBytes: 16 << 10, MemoryBytes: 1})
		defer func() { _ = f.journal.Close() }()
		for range 6 {
			f.ranges = keyspace.NewRangeSet(f.generator.DrawRange(), f.generator.DrawRange(), f.generator.DrawRange())
			f.writeBlocks(1 + f.generator.IntN(6))
		}
		f.requireNoError(f.journal.Close())
		if rapid.Bool().Draw(t, "isDamaged") {
			f.requireNoError(storetest.CorruptLargestFile(f.config.FS, journalDirectory))
		}
		f.open(0)
		expectedStarts, expectedBlocks := f.journal.GetStarts(), f.journal.stored
		f.requireNoError(f.journal.Close())

		f.open(f.generator.DrawVersion(keyspace.InitialVersion, f.through))
		isSameBlock := func(a, b storedBlock) bool {
			return a.through == b.through && a.position == b.position && slices.Equal(a.filter, b.filter)
		}
		if starts := f.journal.GetStarts(); !starts.Equal(expectedStarts) || !slices.EqualFunc(f.journal.stored, expectedBlocks, isSameBlock) {
			t.Fatalf("got %d blocks and starts %v, expected %d and %v", len(f.journal.stored), starts, len(expectedBlocks), expectedStarts)
		}
	})
}

func TestTrimKeepsSegmentsThatAreNotIndexed(t *testing.T) {
	f := newFixture(t, 1, Config{MemoryBytes: 1})
	for range 3 {
		f.writeBlocks(2)
		f.requireNoError(f.journal.Close())
		var err error
		f.journal, err = Open(f.config, f.through, nil)
		f.requireNoError(err)
	}
	defer f.journal.Close()
	if f.checkRead(keyspace.FullRange, keyspace.InitialVersion, math.MaxInt) == 0 {
		t.Error("Open has indexed the segments below the checkpoint")
	}
	f.requireNoError(f.journal.Trim(0, f.through))
	f.requireNoError(f.journal.IndexOlderSegments(context.Background()))
	if oldest := f.checkRead(keyspace.FullRange, keyspace.InitialVersion, math.MaxInt); oldest != 0 {
		t.Errorf("the journal starts after version %d, expected all commits", oldest)
	}
}

func TestUnchangedRangesAreWrittenOnceInASegment(t *testing.T) {
	const rangeCount, blockCount = 400, 100
	f := newFixture(t, 1, Config{})
	defer f.journal.Close()
	var ranges keyspace.RangeSet
	for index := range rangeCount {
		ranges = append(ranges, keyspace.NewPrefixRange(fmt.Sprintf("tenant-%03d/", index)))
	}
	for index := range keyspace.Version(blockCount) {
		f.requireNoError(f.journal.Append(Block{After: f.through + index, Through: f.through + index + 1, Ranges: ranges}))
		f.requireNoError(f.journal.Flush())
	}
	if actual, limit := f.journal.GetDiskBytes(), int64(20*rangeCount+100*blockCount); actual > limit {
		t.Errorf("%d empty blocks take %d bytes, expected at most %d", blockCount, actual, limit)
	}
}
