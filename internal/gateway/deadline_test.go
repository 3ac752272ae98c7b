package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestLargeCommitWithoutACallerDeadlineEnds(t *testing.T) {
	runWithSeparateRoles(t, func(f *separatedFixture) {
		pool := transport.NewPool(transport.PoolConfig{Dial: f.cluster.GetClientConfig().Dial, Path: transport.ClientPath})
		defer pool.Close()
		address := f.cluster.GetAddress(slices.Index(separateMachines.roles, placement.RoleGateway))
		// Each prefix takes one round trip, which is far below the timeout of a read.
		f.cluster.Network.SetSendDelay(address, 100*time.Millisecond)
		request := newRequest()
		for index := range 1000 {
			request.Writes = append(request.Writes, &quirev1.Write{Operation: &quirev1.Write_Delete{Delete: &quirev1.Delete{Key: fmt.Sprint(index, "/"), Recursive: true}}})
		}
		startTime := time.Now()
		_, err := api.Commit.Call(f.Context(), pool.GetPeer(transport.Target{Address: address}), request)
		if elapsed := time.Since(startTime); !errcode.Has(err, errcode.Unavailable) || elapsed > 61*time.Second {
			f.Errorf("Commit returned %v after %v of simulated time, expected unavailable after a minute", err, elapsed)
		}
	})
}
