package changejournal

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// The notifier runs at random points, so it lags behind appends, evictions, range changes and restarts.
func TestSubscriptionsMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, rapid.Uint64().Draw(t, "seed"), Config{MemoryBytes: 1})
		defer func() { _ = f.journal.Close() }()
		f.journal.SetRanges(f.ranges)
		hasDisruptions := rapid.Bool().Draw(t, "hasDisruptions")
		var subscriptions []*Subscription
		// The subscriptions of one range wake together, for a commit after the first of them.
		groupStarts := map[*waiterGroup]keyspace.Version{}
		for _, action := range rapid.SliceOfN(rapid.IntRange(0, 7), 20, 60).Draw(t, "actions") {
			g, isMatched := f.generator, false
			switch {
			case action <= 1:
				subscriptions = append(subscriptions, f.journal.Subscribe(keyspace.RangeSet{g.DrawRange()}), f.journal.Subscribe(keyspace.RangeSet{keyspace.NewPrefixRange(g.DrawKey())}))
			case action == 2:
				f.journal.matchAppendedCommits()
				isMatched = true
			case action == 3 && hasDisruptions:
				f.requireNoError(f.journal.Flush())
			case action == 4 && hasDisruptions:
				f.ranges = keyspace.NewRangeSet(g.DrawRange(), g.DrawRange())
				f.journal.SetRanges(f.ranges)
			case action == 5 && hasDisruptions:
				f.through++
				f.requireNoError(f.journal.Restart(f.through))
				f.journal.SetRanges(f.ranges)
			default:
				f.appendVersions(1 + g.IntN(3))
			}
			subscriptions = slices.DeleteFunc(subscriptions, func(s *Subscription) bool {
				keyRange := s.group.ranges[0]
				idleThrough, isWoken := s.WaitForCommit(t.Context(), s.start, 0)
				if len(f.model.GetChanges(keyRange, s.start, idleThrough)) > 0 || idleThrough > s.start && f.getCoverage(keyRange) > s.start {
					t.Fatalf("range %v is reported as idle in (%d, %d], where it has a commit or was not followed", keyRange, s.start, idleThrough)
				}
				groupStarts[s.group] = cmp.Or(groupStarts[s.group], s.start)
				isDue := len(f.model.GetChanges(keyRange, groupStarts[s.group], f.through)) > 0 || !f.ranges.Covers(keyRange)
				if isMatched && (isDue && !isWoken || !isDue && !hasDisruptions && (isWoken || idleThrough != f.through)) {
					t.Fatalf("range %v has isWoken %t and is idle through %d of %d, expected isWoken %t", keyRange, isWoken, idleThrough, f.through, isDue)
				}
				isClosed := g.IntN(10) == 0
				if isClosed {
					s.Close()
				}
				return isClosed
			})
		}
		for _, s := range subscriptions {
			s.Close()
		}
		if index := f.journal.notifier.groups; len(index.byPrefix)+len(index.lengths) > 0 {
			t.Fatalf("the index is %+v after all subscriptions were closed, expected it to be empty", index)
		}
	})
}

func BenchmarkMatchCommits(b *testing.B) {
	for _, watchCount := range []int{1000, 100_000} {
		b.Run(fmt.Sprint("watches=", watchCount), func(b *testing.B) {
			var index groupIndex
			for number := range watchCount {
				index.getOrAddGroup(keyspace.RangeSet{keyspace.NewPrefixRange(fmt.Sprintf("tenant-17/projects/folder-%d-idle/", number))})
			}
			commits := newFolderBlock().Commits
			for b.Loop() {
				for _, commit := range commits {
					index.visitMatches(commit.Mutations, index.removeGroup)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(commits)), "ns/commit")
		})
	}
}
