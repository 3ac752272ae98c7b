package gateway_test

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestShortWatchPollReportsALostQuorum(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		start, err := api.Watch.Call(f.Context(), f.peers[0], &quirev1.WatchRequest{MaxWaitMs: 500})
		if err != nil {
			f.Fatal(err)
		}
		f.cluster.Kill(1)
		f.cluster.Kill(2)
		if _, err := api.Watch.Call(f.Context(), f.peers[0], &quirev1.WatchRequest{After: start.Through, MaxWaitMs: 2000}); !errcode.Has(err, errcode.Unavailable) {
			f.Errorf("the poll returned error %v, expected unavailable", err)
		}
	})
}
