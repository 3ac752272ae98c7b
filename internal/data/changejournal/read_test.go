package changejournal

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
)

func (f *fixture) appendKey(key string) {
	f.through++
	commit := object.Commit{Version: f.through, Mutations: []object.Mutation{{Key: key, Descriptor: make([]byte, 1000)}}}
	f.requireNoError(f.journal.Append(Block{After: f.through - 1, Through: f.through, Ranges: f.ranges, Commits: []object.Commit{commit}}))
}

// measureRead returns the bytes that a read of all commits under prefix allocates, and that its result retains.
func (f *fixture) measureRead(prefix string, expectedCount int) (allocatedBytes, retainedBytes int64) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	var commits []object.Commit
	for through := keyspace.InitialVersion; through < f.through; {
		page, err := f.journal.Read(keyspace.RangeSet{keyspace.NewPrefixRange(prefix)}, through, math.MaxInt)
		f.requireNoError(err)
		commits, through = append(commits, page.Commits...), page.Through
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(commits)
	if len(commits) != expectedCount {
		f.t.Fatalf("prefix %q has %d commits, expected %d", prefix, len(commits), expectedCount)
	}
	return int64(after.TotalAlloc - before.TotalAlloc), int64(after.HeapAlloc) - int64(before.HeapAlloc)
}

func TestReadCostsWhatItsPrefixWrote(t *testing.T) {
	const blockCount, commitsPerBlock = 100, 200
	f := newFixture(t, 1, Config{MemoryBytes: 1})
	defer func() { _ = f.journal.Close() }()
	quietPrefixes := []string{"quiet/", "quiet-tenant", "busy/projects/quiet/", "busy/user:1234:"}
	for blockIndex := range blockCount {
		for range commitsPerBlock {
			f.appendKey(fmt.Sprintf([]string{"busy/projects/%d/file", "busy/user:%d:name"}[f.generator.IntN(2)], f.generator.IntN(1000)))
		}
		if f.appendKey("sparse/file"); blockIndex < len(quietPrefixes) {
			f.appendKey(quietPrefixes[blockIndex] + "file")
		}
		f.requireNoError(f.journal.Flush())
	}
	for range 2 {
		for _, prefix := range quietPrefixes {
			if allocatedBytes, _ := f.measureRead(prefix, 1); allocatedBytes > 4*blockBytes {
				t.Errorf("reading one commit under %q allocated %d bytes, expected a few blocks of %d", prefix, allocatedBytes, blockBytes)
			}
		}
		if _, retainedBytes := f.measureRead("sparse/", blockCount); retainedBytes > 4*blockBytes {
			t.Errorf("%d commits of 1 KB retain %d bytes", blockCount, retainedBytes)
		}
		f.requireNoError(f.journal.Close())
		f.open(f.through)
	}
}

func TestFilterMatchesEveryRangeWithAKey(t *testing.T) {
	text := rapid.StringOfN(rapid.RuneFrom([]rune("//:.0;ab")), 0, 60, -1)
	rapid.Check(t, func(t *rapid.T) {
		var commit object.Commit
		key := ""
		for range rapid.IntRange(1, 10).Draw(t, "keyCount") {
			key = key[:rapid.IntRange(0, len(key)).Draw(t, "sharedLength")] + text.Draw(t, "suffix")
			commit.Mutations = append(commit.Mutations, object.Mutation{Key: key})
		}
		filter := new(filterBuilder).buildFilter([]object.Commit{commit}, blockBytes)
		for _, mutation := range commit.Mutations {
			for length := range len(mutation.Key) + 1 {
				whole := keyspace.NewPrefixRange(mutation.Key[:length])
				for _, keyRange := range []keyspace.Range{whole, {Start: mutation.Key, End: whole.End}, {Start: whole.Start, End: keyspace.GetSuccessor(mutation.Key)}} {
					if !strings.HasPrefix(mutation.Key, getRangePrefix(keyRange)) || !filter.containsAll(listRangePrefixes(keyRange)) {
						t.Fatalf("the filter excludes range %v, which has key %q", keyRange, mutation.Key)
					}
				}
			}
		}
	})
}

func TestReadOfSeveralRangesMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, rapid.Uint64().Draw(t, "seed"), Config{MemoryBytes: rapid.SampledFrom([]int{1, 0}).Draw(t, "memoryBytes")})
		defer func() { _ = f.journal.Close() }()
		var ranges keyspace.RangeSet
		for range 8 {
			ranges = ranges.Union(keyspace.NewRangeSet(keyspace.NewPrefixRange(f.generator.DrawKey())))
		}
		if rapid.Bool().Draw(t, "isComplement") {
			ranges = keyspace.RangeSet{keyspace.FullRange}.Subtract(ranges)
		}
		f.journal.SetRanges(f.ranges)
		subscription := f.journal.Subscribe(ranges)
		defer subscription.Close()
		f.writeBlocks(3)
		f.journal.matchAppendedCommits()
		var expected []object.Commit
		for _, commit := range f.model.GetChanges(keyspace.FullRange, 1, f.through) {
			commit.Mutations = slices.DeleteFunc(slices.Clone(commit.Mutations), func(mutation object.Mutation) bool { return !ranges.Contains(mutation.Key) })
			if len(commit.Mutations) > 0 {
				expected = append(expected, commit)
			}
		}
		if page, err := f.journal.Read(ranges, 1, math.MaxInt); err != nil || page.Through != f.through || !storetest.AreCommitsEqual(page.Commits, expected) {
			t.Fatalf("Read(%v) returned %d commits and error %v, expected %d commits", ranges, len(page.Commits), err, len(expected))
		}
		if idleThrough, isWoken := subscription.WaitForCommit(t.Context(), 1, 0); len(expected) > 0 && (!isWoken || idleThrough >= expected[0].Version) {
			t.Fatalf("ranges %v are idle through %d with isWoken %t, and have commit %d", ranges, idleThrough, isWoken, expected[0].Version)
		}
	})
}
