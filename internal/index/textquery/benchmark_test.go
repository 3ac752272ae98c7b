package textquery

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/index/documentset"
	"github.com/palisade-docs/quire/internal/index/segment"
)

// BenchmarkScope searches a file of a million documents. The word w1 is in most of them, and w9000
// in about a hundred.
func BenchmarkScope(b *testing.B) {
	const documentCount = 1_000_000
	random, writer := rand.New(rand.NewPCG(1, 2)), segment.NewWriter()
	zipf := rand.NewZipf(random, 1.1, 1, 50_000)
	contiguous, scattered, most := roaring.New(), roaring.New(), roaring.New()
	contiguous.AddRange(documentCount/2, documentCount/2+1000)
	var body []byte
	for id := uint32(1); id <= documentCount; id++ {
		body = body[:0]
		for range 20 {
			body = fmt.Appendf(body, "w%d ", zipf.Uint64())
		}
		writer.AddBytes(id, body, "")
		if random.IntN(1000) == 0 {
			scattered.Add(id)
		}
		if random.IntN(10) > 0 {
			most.Add(id)
		}
	}
	built, err := writer.Finish()
	requireNoError(b, err)
	path := filepath.Join(b.TempDir(), "segment")
	requireNoError(b, built.WriteFile(vfs.Default, path))
	s, err := segment.Open(vfs.Default, path)
	requireNoError(b, err)
	defer s.Release()
	for name, documents := range map[string]*roaring.Bitmap{"contiguous": contiguous, "scattered": scattered, "most": most, "all": s.GetDocuments()} {
		scope := Scope{Documents: documentset.BuildSet(documents.ToArray()...)}
		for _, text := range []string{"w1", "w9000", `"w1 w2"`} {
			b.Run(name+"/"+text, func(b *testing.B) {
				query := parseQuery(b, text)
				for b.Loop() {
					matches, err := query.Evaluate(b.Context(), []*segment.Segment{s}, scope)
					requireNoError(b, err)
					matches.VisitScores(matches.Statistics, func(uint32, float64) {})
				}
			})
		}
	}
}
