package quire

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestSortWritesYieldsEachWriteOnceInCommitOrder(t *testing.T) {
	const writeCount, pageLimit, windowCount = 2000, 7, 20
	for _, versionCount := range []uint64{1, 30, 1 << 45} {
		random, stored, sentCount := rand.New(rand.NewPCG(versionCount, 0)), make([]*quirev1.AuditedWrite, writeCount), 0
		for index := range stored {
			stored[index] = &quirev1.AuditedWrite{Key: fmt.Sprintf("%04d", index), Version: 1 + random.Uint64N(versionCount)}
		}
		readPage := func(request *quirev1.ListWritesRequest) (*quirev1.ListWritesResponse, error) {
			page := &quirev1.ListWritesResponse{Through: cmp.Or(request.Through, versionCount)}
			page.Writes = slices.DeleteFunc(slices.Clone(stored), func(written *quirev1.AuditedWrite) bool {
				return written.Key < string(request.Start) || written.Version <= request.SkipThrough || written.Version > page.Through
			})
			if len(page.Writes) > pageLimit {
				page.Writes, page.NextStart = page.Writes[:pageLimit], []byte(page.Writes[pageLimit].Key)
			}
			sentCount += len(page.Writes)
			return page, nil
		}
		expected := slices.SortedStableFunc(slices.Values(stored), func(a, b *quirev1.AuditedWrite) int { return cmp.Compare(a.Version, b.Version) })
		for written, err := range sortWrites(WriteFilter{}, windowCount, readPage) {
			if err != nil || written.Key != expected[0].Key {
				t.Fatalf("with %d versions, got %+v with error %v, expected %v", versionCount, written, err, expected[0])
			}
			expected = expected[1:]
		}
		if len(expected) > 0 || sentCount > 4*writeCount {
			t.Errorf("with %d versions, %d writes are missing, and the pages had %d", versionCount, len(expected), sentCount)
		}
	}
}
