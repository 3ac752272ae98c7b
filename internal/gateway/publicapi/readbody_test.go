package publicapi_test

import (
	"sync/atomic"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
	"github.com/palisade-docs/quire/proto/quire/v1/quirev1connect"
)

func TestDownloadInSmallPiecesFetchesEachChunkOnce(t *testing.T) {
	roles := []string{placement.RoleVoter, placement.RoleStorage}
	options := testcluster.Options{NodeCount: len(roles), ConfigureNode: func(index int, config *node.Config) { config.Role = roles[index] }}
	runWithCluster(t, options, func(f *fixture) {
		const pieceBytes = 3 << 19
		body := generateBody(2 * keyspace.MaxChunkBytes)
		f.putText("video", body)
		var fetchedBytes atomic.Int64
		f.cluster.Network.SetTap(func(from, to string, _ uint64, data []byte) {
			if from == f.cluster.GetAddress(1) && to == f.cluster.GetAddress(0) {
				fetchedBytes.Add(int64(len(data)))
			}
		})
		client := quirev1connect.NewStoreServiceClient(f.http, "http://"+f.cluster.GetAddress(0))
		for offset := 0; offset < len(body); offset += pieceBytes {
			response, err := client.ReadBody(f.Context(), &quirev1.ReadBodyRequest{Key: "video", Offset: uint64(offset), Length: pieceBytes})
			if f.requireNoError(err); string(response.Data) != body[offset:min(offset+pieceBytes, len(body))] {
				f.Fatalf("the piece at offset %d differs from the stored body", offset)
			}
		}
		if byteCount := int(fetchedBytes.Load()); byteCount < len(body) || byteCount > len(body)*11/10 {
			f.Errorf("the node fetched %d bytes, expected about %d", byteCount, len(body))
		}
	})
}
