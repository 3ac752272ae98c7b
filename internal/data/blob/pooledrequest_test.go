package blob

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

func TestStragglerRetainsThePooledRequestOfItsWriter(t *testing.T) {
	uploadMethod := transport.NewMethod[blobpb.Item, blobpb.Empty]("test.Upload", transport.LaneBulk).WithPooledRequest()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, newGroup(1, 2, 1, 2, 3))
		uploadMethod.Handle(f.Environments[1].Server, func(ctx context.Context, item *blobpb.Item) (*blobpb.Empty, error) {
			_, err := f.clients[1].PutChunks(ctx, 1, [][]byte{item.Data})
			return nil, err
		})
		// From the third on, the calls to node 3 encode their chunks after later requests have taken the free buffers.
		f.setIsolated(3, true)
		for range 6 {
			_, err := uploadMethod.Call(t.Context(), f.Environments[2].Peers.GetPeer(1), &blobpb.Item{Data: f.generateBytes(MaxChunkBytes)})
			requireNoError(t, err)
		}
		f.setIsolated(3, false)
		lane, hasFailed := &f.clients[1].bulkLane, false
		f.waitUntil("the stragglers have returned", func() bool {
			lane.mutex.Lock()
			defer lane.mutex.Unlock()
			hasFailed = !lane.members[3].avoidUntil.IsZero()
			return lane.stragglerBytes == 0
		})
		if hasFailed {
			t.Error("a call to node 3 failed, expected it to receive intact chunks")
		}
	})
}
