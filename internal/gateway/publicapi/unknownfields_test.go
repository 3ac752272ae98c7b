package publicapi_test

import (
	"net/http"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestNodeRefusesAFieldOfALaterRelease(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		addField := func(message proto.Message, number protowire.Number) {
			message.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), 1))
		}
		pool := transport.NewPool(transport.PoolConfig{Dial: f.cluster.Network.NewDialer(testcluster.ClientAddress), Path: transport.ClientPath})
		defer pool.Close()
		peer := pool.GetPeer(transport.Target{Address: f.cluster.GetAddress(0)})

		deletion := &quirev1.Delete{Key: "acme/a"}
		addField(deletion, 999)
		commit := &quirev1.CommitRequest{Writes: []*quirev1.Write{{Operation: &quirev1.Write_Delete{Delete: deletion}}}}
		encoded, err := proto.Marshal(commit)
		f.requireNoError(err)
		f.expectStatus(http.StatusBadRequest, http.MethodPost, "/quire.v1.StoreService/Commit", string(encoded), "Content-Type: application/proto")
		if _, err := api.Commit.Call(f.Context(), peer, commit); !errcode.Has(err, errcode.InvalidArgument) {
			f.Errorf("the commit returned %v, expected invalid_argument", err)
		}
		f.expectStored("acme/a", "shared word")

		// Clients of release 0.4.0 send the reserved field 9.
		for number, isRefused := range map[protowire.Number]bool{9: false, 999: true} {
			list := &quirev1.List{Prefix: "acme/"}
			addField(list, number)
			if _, err := api.Read.Call(f.Context(), peer, &quirev1.ReadRequest{Lists: []*quirev1.List{list}}); (err != nil) != isRefused {
				f.Errorf("the read with field %d returned %v", number, err)
			}
		}
	})
}
