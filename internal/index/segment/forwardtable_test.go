package segment

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/index/paging"
)

func TestSkippingBlocksOmitsNoTermOfTheFilter(t *testing.T) {
	const documentCount, termsPerDocument = 20_000, 20
	random, writer, termsByID := rand.New(rand.NewPCG(1, 2)), NewWriter(), make([][]string, documentCount)
	for id := range termsByID {
		// The run of inv has two tables, and that of zip ends with the segment.
		termsByID[id] = []string{"inv5", fmt.Sprint("zip", random.Uint32()), fmt.Sprint("ink", random.Uint32())}
		for range termsPerDocument - 3 {
			termsByID[id] = append(termsByID[id], fmt.Sprint("inv", random.IntN(150_000)))
		}
		writer.AddBytes(uint32(id), []byte(strings.Join(termsByID[id], " ")), "")
	}
	built, err := writer.Finish()
	requireNoError(t, err)
	keep := built.GetDocuments().Clone()
	keep.RemoveRange(0, 100)
	merged, err := Merge(t.Context(), []*Segment{built}, keep, MergeOutput{FS: vfs.NewMem(), Path: "merged"})
	requireNoError(t, err)
	defer merged.Release()
	for _, s := range []*Segment{built, merged} {
		if len(s.tables) != 4 {
			t.Fatalf("the tables are %+v, expected 4", s.tables)
		}
		for sampleIndex := range 60 {
			prefix := []string{"i", "inv", "inv1", "inv77", "z"}[sampleIndex%5]
			filter, unvisited := PrefixFilter{Prefix: []byte(prefix), Ordinals: make([]uint64, (s.GetDocumentCount()+63)/64)}, map[string]bool{}
			for _, ordinal := range append(random.Perm(s.GetDocumentCount())[:sampleIndex], 0, s.GetDocumentCount()-1) {
				filter.Ordinals[ordinal/64] |= 1 << (ordinal % 64)
				for _, term := range termsByID[s.GetIDs()[ordinal]] {
					if strings.HasPrefix(term, prefix) {
						unvisited[term] = true
					}
				}
			}
			var terms TermIterator
			terms.Reset(s)
			for hasTerm := terms.Seek(filter.Prefix); hasTerm && bytes.HasPrefix(terms.Term, filter.Prefix); hasTerm = terms.Next() {
				if isSkipped, _ := terms.SkipDisjointBlocks(&filter); !isSkipped {
					delete(unvisited, string(terms.Term))
				}
			}
			if requireNoError(t, terms.Err()); len(unvisited) > 0 {
				t.Fatalf("prefix %q skipped the terms %v of its filter", prefix, unvisited)
			}
		}
	}
}

func FuzzReadTable(f *testing.F) {
	encoder := forwardTableEncoder{blockCount: 3, pairs: []uint64{1, 127<<32 | 2}, lastPairEnds: make([]uint32, 128)}
	f.Add(encoder.appendTable(nil, 0, 3), uint8(1))
	f.Fuzz(func(t *testing.T, body []byte, pageCount uint8) {
		terms := TermIterator{segment: &Segment{ids: paging.NewArray(nil, make([]uint32, 128)), body: body, bodyBytes: int64(len(body))}}
		_, err := terms.readTable(forwardTable{blockCount: 3, pageCount: int(pageCount)}, &PrefixFilter{Ordinals: []uint64{1, 1 << 63}})
		if err != nil && !errors.Is(err, ErrCorrupt) {
			t.Errorf("error %v, expected none or ErrCorrupt", err)
		}
	})
}
