package gateway_test

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/ordering/recency"
)

// modelCommit writes key. One without a key is the initial version or the end of a version gap.
type modelCommit struct {
	version uint64
	key     string
}

// listModelFolder returns the commits of history under folder, through version.
func listModelFolder(history []modelCommit, folder string, version uint64) []modelCommit {
	return slices.DeleteFunc(slices.Clone(history), func(commit modelCommit) bool {
		return commit.version > version || !strings.HasPrefix(commit.key, folder)
	})
}

// summarizeModelCommits is a leader's summary of history[afterIndex+1 : throughIndex+1].
func summarizeModelCommits(history []modelCommit, seed recency.Seed, afterIndex, throughIndex int) recency.Summary {
	summary := recency.Summary{After: history[afterIndex].version, Through: history[throughIndex].version, Seed: seed}
	for index, commit := range history[:throughIndex+1] {
		if commit.key == "" {
			summary.LastGapEnd = commit.version
		} else if index > afterIndex {
			summary.Entries = append(summary.Entries, seed.SummarizeEntry(commit.version, []string{commit.key})...)
		}
	}
	return summary
}

// checkModelReplicas checks the answer of a replica at each version of dropped and of history, against each snapshot of history.
func checkModelReplicas(t *rapid.T, table *recency.Table, dropped, history []modelCommit) {
	for _, snapshot := range history {
		for _, folder := range []string{"a/", "a/b/", "c/"} {
			minVersion := table.FindEquivalentVersion(snapshot.version, folder)
			for _, applied := range [][]modelCommit{dropped, history} {
				for _, last := range applied {
					if last.version < minVersion {
						continue
					}
					// A replica that is ahead answers at its own version, which was committed after the read began.
					expected := listModelFolder(applied, folder, last.version)
					if last.version < snapshot.version {
						expected = listModelFolder(history, folder, snapshot.version)
					}
					if actual := listModelFolder(applied, folder, last.version); !slices.Equal(actual, expected) {
						t.Fatalf("%q at version %d passed for snapshot %d with %v, expected %v", folder, last.version, snapshot.version, actual, expected)
					}
				}
			}
		}
	}
}

// The model has lost, repeated and reordered summaries, changes of leader, and a forced recovery that drops commits.
func TestConfirmedAnswerEqualsAReadAtTheFreshSnapshot(t *testing.T) {
	const gapEnd = 100
	keysGenerator := rapid.SliceOfN(rapid.SampledFrom([]string{"a/key", "a/b/key", "c/key"}), 0, 4)
	rapid.Check(t, func(t *rapid.T) {
		appendCommits := func(history []modelCommit) []modelCommit {
			for _, key := range keysGenerator.Draw(t, "keys") {
				history = append(history, modelCommit{history[len(history)-1].version + 1, key})
			}
			return history
		}
		dropped := appendCommits([]modelCommit{{version: 1}})
		history := appendCommits(append(slices.Clone(dropped[:rapid.IntRange(1, len(dropped)).Draw(t, "retained")]), modelCommit{version: gapEnd}))
		var table recency.Table
		for range 6 {
			source := rapid.SampledFrom([][]modelCommit{dropped, history}).Draw(t, "history of the leader")
			throughIndex := rapid.IntRange(0, len(source)-1).Draw(t, "through")
			seed := recency.Seed(rapid.IntRange(0, 1).Draw(t, "seed"))
			table.ApplySummary(summarizeModelCommits(source, seed, rapid.IntRange(0, throughIndex).Draw(t, "after"), throughIndex))
			checkModelReplicas(t, &table, dropped, history)
		}
	})
}
