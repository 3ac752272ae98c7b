package segment

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
)

// generateManifests returns JSON bodies of 512 bytes: six names with unique checksums, then words
// of Zipf-distributed frequency.
func generateManifests(count int) [][]byte {
	random := rand.New(rand.NewPCG(7, 8))
	vocabulary := make([][]byte, 50_000)
	for index := range vocabulary {
		for range 3 + random.IntN(7) {
			vocabulary[index] = append(vocabulary[index], byte('a'+random.IntN(26)))
		}
	}
	zipf := rand.NewZipf(random, 1.05, 2, uint64(len(vocabulary)-1))
	bodies := make([][]byte, count)
	for index := range bodies {
		body := fmt.Appendf(nil, `{"revision":%d,"files":%d,"recent":[`, random.IntN(1000), random.IntN(100))
		for range 6 {
			body = fmt.Appendf(body, `["%s-%d.md","%016x"],`, vocabulary[zipf.Uint64()], random.IntN(1000), random.Uint64())
		}
		for len(body) < 512 {
			body = append(append(body, vocabulary[zipf.Uint64()]...), ' ')
		}
		bodies[index] = body[:512]
	}
	return bodies
}

// BenchmarkChurn reports the time per document of adding, finishing and merging, when each new
// document replaces one of a fixed number of live ones.
func BenchmarkChurn(b *testing.B) {
	const documentsPerSegment = 2000
	bodies := generateManifests(200_000)
	for _, liveCount := range []int{1000, 20_000, 200_000} {
		b.Run(fmt.Sprintf("live=%d", liveCount), func(b *testing.B) {
			random, writer, liveIDs := rand.New(rand.NewPCG(9, 10)), NewWriter(), make([]uint32, liveCount)
			var segments []*Segment
			var finishedBytes, mergedBytes int64
			for id := uint32(1); b.Loop(); id++ {
				if writer.AddBytes(id, bodies[int(id)%len(bodies)], ""); id%documentsPerSegment != 0 {
					continue
				}
				s, err := writer.Finish()
				requireNoError(b, err)
				for _, id := range s.GetIDs() {
					liveIDs[random.IntN(liveCount)] = id
				}
				b.StopTimer()
				keep := roaring.BitmapOf(liveIDs...)
				b.StartTimer()
				segments, finishedBytes = append(segments, s), finishedBytes+s.bodyBytes
				for plan := PlanMerge(segments, keep); plan != nil; plan = PlanMerge(segments, keep) {
					s, err = Merge(b.Context(), plan, keep, MergeOutput{})
					requireNoError(b, err)
					segments = append(slices.DeleteFunc(segments, func(s *Segment) bool { return slices.Contains(plan, s) }), s)
					mergedBytes += s.bodyBytes
				}
			}
			b.ReportMetric(float64(finishedBytes)/float64(b.N), "finished-B/op")
			b.ReportMetric(float64(mergedBytes)/float64(b.N), "merged-B/op")
		})
	}
}
