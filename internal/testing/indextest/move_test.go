package indextest

import (
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/history"
)

// One object moves in a cycle while each node in turn lags. With five nodes, the first two names are
// in different shards of one partition, and the third is in another partition.
func TestMoveAcrossDelayedSourceOrPartition(t *testing.T) {
	names := []string{"a-traveler", "ez-traveler", "z-traveler"}
	runScenario(t, scenarioOptions{nodeCount: 5}, func(f *fixture) {
		first := f.getPartition(names[0])
		if first.ID != f.getPartition(names[1]).ID || first.ID == f.getPartition(names[2]).ID || len(first.Path.Stamp) < 2 {
			f.Fatalf("keys %q do not span two sources and two partitions\n%s", names, f.describePartitions())
		}
		f.requireTotal(newWordSearch("traveler"), f.commitWrites(chaos.NewTextPut(names[0], "traveler", "traveler")), 1)
		moveCount, delayedAnswerCount := 0, 0
		for victim := range f.cluster.GetNodeCount() {
			searcher := f.connectClient((victim + 1) % f.cluster.GetNodeCount())
			f.cluster.setReplyDelay(victim, 400*time.Millisecond)
			for range 12 {
				version := f.commitWrites(newMove(names[moveCount%len(names)], names[(moveCount+1)%len(names)]))
				moveCount++
				// The answers within one round of the builders lag whether or not a node is delayed.
				for round := range 3 {
					if answerVersion := f.searchOneName(searcher); round == 2 && answerVersion != 0 && answerVersion < version {
						delayedAnswerCount++
					}
					time.Sleep(70 * time.Millisecond)
				}
			}
			f.cluster.setReplyDelay(victim, 0)
		}
		if f.Logf("%d of %d moves had a delayed answer", delayedAnswerCount, moveCount); delayedAnswerCount == 0 {
			f.Error("no answer lagged a move, so the delay had no effect")
		}
	})
}

// searchOneName requires one hit in each answer. It returns the path answer's version, or 0 for a refusal.
func (f *fixture) searchOneName(searcher *chaos.Client) (pathVersion uint64) {
	var searches sync.WaitGroup
	for _, search := range []history.Search{newPathSearch("*-traveler"), newWordSearch("traveler")} {
		searches.Go(func() {
			for _, page := range searcher.Search(f.Context(), search, time.Second, nil).Search.Pages {
				if page.Total != 1 || len(page.Hits) != 1 {
					f.Errorf("%v has page %+v, expected exactly one name", &search, page)
				}
				if search.Kind == history.SearchPath {
					pathVersion = page.Version
				}
			}
		})
	}
	searches.Wait()
	return pathVersion
}

func TestMoveAndCopyInsidePartitionTokenizeNothing(t *testing.T) {
	const noteCount = 50
	runScenario(t, scenarioOptions{}, func(f *fixture) {
		f.load.StopWorkers()
		f.requireTotal(newWordSearch("note"), f.putNotes(notePrefix, "old", noteCount), noteCount)
		before := f.getPartition(notePrefix).TokenizedCount
		transfer := history.Write{Kind: history.WriteMove, Key: notePrefix, Destination: "a-moved/", IsRecursive: true}
		f.commitWrites(chaos.Write{Write: transfer})
		transfer.Kind, transfer.Key, transfer.Destination = history.WriteCopy, "a-moved/", "a-copied/"
		f.requireTotal(newWordSearch("note"), f.commitWrites(chaos.Write{Write: transfer}), 2*noteCount)
		if after := f.getPartition(notePrefix).TokenizedCount; before < noteCount || after != before {
			f.Errorf("tokenized_count went from %d to %d, expected at least %d and no change", before, after, noteCount)
		}
	})
}
