package gateway_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/ordering/rangelease"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestCanceledRecursiveWriteLeavesNoLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		client, pool := cluster.Connect(), transport.NewPool(transport.PoolConfig{Dial: cluster.GetClientConfig().Dial, Path: transport.ClientPath})
		t.Cleanup(pool.Close)
		cluster.Network.SetDelay(100*time.Microsecond, 2*time.Millisecond)
		for index := range 150 {
			request := newRequest(newDelete(&quirev1.Delete{Key: "tree/", Recursive: true}))
			request.Id = fmt.Sprint("delete-", index)
			timeout := time.Duration(1+index) * 50 * time.Microsecond
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			_, _ = api.Commit.Call(ctx, pool.GetPeer(transport.Target{Address: cluster.GetAddress(index % 3)}), request)
			cancel()
			time.Sleep(50 * time.Millisecond)
			startTime := time.Now()
			if _, err := client.Put(t.Context(), "tree/file", nil); err != nil || time.Since(startTime) > rangelease.DefaultTerm/2 {
				t.Fatalf("after a delete with a timeout of %v, a put took %v of simulated time (error %v)", timeout, time.Since(startTime), err)
			}
		}
	})
}
