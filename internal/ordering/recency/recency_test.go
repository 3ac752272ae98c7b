package recency

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func TestNoWriteLiesBetweenTheEquivalentVersionAndTheSnapshot(t *testing.T) {
	keyGenerator := rapid.StringMatching(`([ab]{0,2}/){0,3}[ab]?`)
	rapid.Check(t, func(t *rapid.T) {
		// keys[version] is the one key that the commit of that version wrote.
		keys := rapid.SliceOfN(keyGenerator, 12, 12).Draw(t, "keys")
		var table Table
		for range 6 {
			through := rapid.Uint64Range(1, 11).Draw(t, "through")
			after := rapid.Uint64Range(1, through).Draw(t, "after")
			seed := Seed(rapid.IntRange(0, 1).Draw(t, "seed"))
			var summary []byte
			for version := after + 1; version <= through; version++ {
				summary = append(summary, seed.SummarizeEntry(version, keys[version:version+1])...)
			}
			table.ApplySummary(Summary{Seed: seed, After: after, Through: through, Entries: summary})

			snapshot, prefix := rapid.Uint64Range(1, 11).Draw(t, "snapshot"), keyGenerator.Draw(t, "prefix")
			equivalent := table.FindOldestEquivalentVersion(snapshot, prefix)
			if recent := table.FindEquivalentVersion(snapshot, prefix); equivalent < keyspace.InitialVersion || equivalent > recent || recent > snapshot {
				t.Fatalf("the equivalents of snapshot %d are %d and %d", snapshot, equivalent, recent)
			}
			for version := equivalent + 1; version <= snapshot; version++ {
				if strings.HasPrefix(keys[version], prefix) {
					t.Fatalf("version %d wrote %q under %q, between %d and %d", version, keys[version], prefix, equivalent, snapshot)
				}
			}
		}
	})
}

func TestQuietFolderIsReadAtItsLastWrite(t *testing.T) {
	var table Table
	table.ApplySummary(Summary{After: 1, Through: 1})
	table.ApplySummary(Summary{After: 1, Through: 9, Entries: append(Seed(0).SummarizeEntry(4, []string{"a/quiet/x"}), Seed(0).SummarizeEntry(9, []string{"a/busy/x"})...)})
	for key, expected := range map[string]keyspace.Version{"a/quiet/y": 4, "a/quiet/": 4, "a/": 9, "a/qui": 9, "b/x": 1, "top": 9} {
		if version := table.FindEquivalentVersion(9, key); version != expected {
			t.Errorf("the equivalent version of %q is %d, expected %d", key, version, expected)
		}
	}
}

func TestOnlyTheOldestEquivalentVersionPrecedesTheSettledOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		table.ApplySummary(Summary{After: 1, Through: 4, Entries: Seed(0).SummarizeEntry(4, []string{"quiet/x"})})
		for version := uint64(5); version <= 9; version++ {
			time.Sleep(settleDuration)
			table.ApplySummary(Summary{After: version - 1, Through: version, Entries: Seed(0).SummarizeEntry(version, []string{"busy/x"})})
		}
		if oldest, settled := table.FindOldestEquivalentVersion(9, "quiet/"), table.FindEquivalentVersion(9, "quiet/"); oldest != 4 || settled != 8 {
			t.Errorf("the equivalent versions are %d and %d, expected 4 and 8", oldest, settled)
		}
	})
}

func FuzzApplySummary(f *testing.F) {
	f.Add(Seed(0).SummarizeEntry(3, []string{"a/b/c"}))
	f.Fuzz(func(t *testing.T, summary []byte) {
		var table Table
		table.ApplySummary(Summary{After: 0, Through: 5, Entries: summary})
		if version := table.FindEquivalentVersion(5, "a/"); version < 1 || version > 5 {
			t.Fatalf("the equivalent of snapshot 5 is %d", version)
		}
	})
}

func TestNoVersionBeforeAGapIsEquivalent(t *testing.T) {
	var table Table
	table.ApplySummary(Summary{After: 1, Through: 1})
	table.ApplySummary(Summary{After: 1, Through: 101, LastGapEnd: 100, Entries: Seed(0).SummarizeEntry(101, []string{"busy/x"})})
	if version := table.FindOldestEquivalentVersion(101, "quiet/"); version != 100 {
		t.Errorf("the equivalent version is %d, expected the end of the gap, 100", version)
	}
}

func TestLargeEntryMarksEachOfItsFolders(t *testing.T) {
	var keys []string
	for index := range 300 {
		keys = append(keys, fmt.Sprint(index, "/name"))
	}
	for _, keyCount := range []int{127, 128, 129, 256, 300} {
		var table Table
		table.ApplySummary(Summary{After: 1, Through: 9, Entries: append(Seed(0).SummarizeEntry(4, keys[:keyCount]), Seed(0).SummarizeEntry(7, keys[:1])...)})
		for index, key := range keys[:keyCount] {
			if version := table.FindOldestEquivalentVersion(9, key); index == 0 && version != 7 || index > 0 && version != 4 {
				t.Fatalf("with %d keys, the equivalent version of %q is %d, expected 7 for the first key and otherwise 4", keyCount, key, version)
			}
		}
	}
}
