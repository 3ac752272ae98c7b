package blob

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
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

func TestAssignHoldersCoversAllGroupsWithFewNodes(t *testing.T) {
	const nodeCount = 48
	random, candidates := rand.New(rand.NewPCG(1, 2)), map[uint64][]topology.NodeID{nodeCount: nil}
	for range 3 {
		for groupID, id := range random.Perm(nodeCount) {
			candidates[uint64(groupID)] = append(candidates[uint64(groupID)], topology.NodeID(id+1))
		}
	}
	assigned, nodes := assignHolders(candidates), map[topology.NodeID]bool{}
	for groupID, holder := range assigned {
		if nodes[holder] = true; !slices.Contains(candidates[groupID], holder) {
			t.Errorf("group %d has holder %d, expected one of %v", groupID, holder, candidates[groupID])
		}
	}
	if len(assigned) != nodeCount || len(nodes) > nodeCount/2 {
		t.Errorf("%d groups are on %d nodes, expected %d on at most half as many", len(assigned), len(nodes), nodeCount)
	}
}
