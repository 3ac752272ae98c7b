package feed

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
)

func TestSpansAreTheRunsOfKeysInOneFolder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var batch certifier.Batch
		var committed []uint32
		var expected [][]keyspace.Range
		for index, keys := range rapid.SliceOf(rapid.SliceOf(rapid.StringMatching(`[ab/]{1,5}`))).Draw(t, "keys") {
			keys = slices.Compact(slices.Sorted(slices.Values(keys)))
			batch.Records = append(batch.Records, certifier.AppendRecord(nil, &certifier.Record{WriteKeys: keys}))
			var runs []keyspace.Range
			for position, key := range keys {
				if position == 0 || keyspace.GetFolder(key) != keyspace.GetFolder(keys[position-1]) {
					runs = append(runs, keyspace.Range{Start: key})
				}
				runs[len(runs)-1].End = keyspace.GetSuccessor(key)
			}
			committed, expected = append(committed, uint32(index)), append(expected, runs)
		}
		spans := computeSpans(batch, committed)
		for position := range committed {
			var actual []keyspace.Range
			for index := spans.firstSpans[position]; index < spans.firstSpans[position+1]; index++ {
				actual = append(actual, spans.getSpan(int(index)))
			}
			if !slices.Equal(actual, expected[position]) {
				t.Fatalf("record %d has spans %q, expected %q", position, actual, expected[position])
			}
		}
	})
}
