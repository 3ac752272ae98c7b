package segment

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/index/paging"
)

func TestSkippingGroupsOmitsNoTermOfTheFilter(t *testing.T) {
	const documentCount, termCount = 10_000, 3 * minSummarizedTermCount
	random, termsByID := rand.New(rand.NewPCG(1, 2)), make([][]string, documentCount)
	for termIndex := range termCount {
		term, runLength := fmt.Sprint("t", termIndex), 1
		if termIndex%50_000 == 0 {
			runLength = maxSummaryDocumentCount + 1000
		} else if termIndex%500 == 0 {
			runLength = 1 + random.IntN(200)
		}
		firstID := random.IntN(documentCount - runLength + 1)
		for id := firstID; id < firstID+runLength; id++ {
			termsByID[id] = append(termsByID[id], term)
		}
	}
	var segments []*Segment
	writer := NewWriter()
	for id, terms := range termsByID {
		if writer.AddBytes(uint32(id), fmt.Append(nil, terms), ""); (id+1)%(documentCount/2) == 0 {
			built, err := writer.Finish()
			requireNoError(t, err)
			segments = append(segments, built)
		}
	}
	keep := segments[1].GetDocuments().Clone()
	keep.AddRange(100, documentCount/2)
	merged, err := Merge(t.Context(), segments, keep, MergeOutput{FS: vfs.NewMem(), Path: "merged"})
	requireNoError(t, err)
	defer merged.Release()

	for _, s := range append(segments, merged) {
		for sampleIndex := range 200 {
			// The first and the last ordinal are among the samples.
			ordinal := sampleIndex * (s.GetDocumentCount() - 1) / 199
			filter, unvisited, visitedCount := make([]uint64, (s.GetDocumentCount()+63)/64), slices.Sorted(slices.Values(termsByID[s.GetIDs()[ordinal]])), 0
			filter[ordinal/64] = 1 << (ordinal % 64)
			// Four groups have a frequent term, and the last one is incomplete.
			maxVisitedCount := (len(unvisited) + 5) * blocksPerGroup * termsPerBlock
			var terms TermIterator
			for terms.Reset(s); terms.Next(); {
				if isSkipped, _ := terms.SkipDisjointGroup(filter); isSkipped {
					continue
				}
				if visitedCount++; len(unvisited) > 0 && unvisited[0] == string(terms.Term) {
					unvisited = unvisited[1:]
				}
			}
			if requireNoError(t, terms.Err()); len(unvisited) > 0 || visitedCount > maxVisitedCount {
				t.Fatalf("ordinal %d: skipped its terms %q and visited %d terms, expected none and at most %d", ordinal, unvisited, visitedCount, maxVisitedCount)
			}
		}
	}
}

func FuzzSkipDisjointGroup(f *testing.F) {
	f.Add([]byte{1, 64, 2})
	f.Add([]byte{0xff, 0x7f, 0})
	f.Fuzz(func(t *testing.T, summary []byte) {
		s := &Segment{ids: paging.NewArray(nil, make([]uint32, 128)), body: summary, bodyBytes: int64(len(summary)), blocks: make([]dictionaryBlock, blocksPerGroup)}
		s.blocks[blocksPerGroup-1] = dictionaryBlock{end: s.bodyBytes, summaryBytes: uint32(len(summary))}
		terms := TermIterator{segment: s, nextBlock: 1}
		if isSkipped, _ := terms.SkipDisjointGroup([]uint64{1<<64 - 1, 1<<64 - 1}); isSkipped {
			t.Errorf("summary %x is disjoint from a filter of all ordinals", summary)
		}
	})
}
