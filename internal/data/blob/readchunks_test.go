package blob

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire/internal/base/object"
)

func TestTryGetChunksReturnsOnlyIntactChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 5, newFiveNodeGroups()...)
		chunks := f.putChunks(1, 1, maxChunksPerFetch+1, 20)
		for range 20 {
			chunks = append(chunks, f.putChunks(1, 1, 3, 100)...)
		}
		chunks = append(chunks, chunks[3])
		chunks[0].ref.Checksum++
		chunks[1].ref.ID.LeaseEpoch++
		chunks[0].data, chunks[1].data = nil, nil
		var refs []object.ChunkRef
		for _, chunk := range chunks {
			refs = append(refs, chunk.ref)
		}
		synctest.Wait()
		f.setIsolated(2, true)
		for index, data := range f.clients[5].TryGetChunks(t.Context(), refs) {
			if !bytes.Equal(data, chunks[index].data) {
				t.Errorf("chunk %d is %x, expected %x", index, data, chunks[index].data)
			}
		}
	})
}
