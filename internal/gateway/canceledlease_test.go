package gateway_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/ordering/lease"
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
			if _, err := client.Put(t.Context(), "tree/file", nil); err != nil || time.Since(startTime) > lease.DefaultTerm/2 {
				t.Fatalf("after a delete with a timeout of %v, a put took %v of simulated time (error %v)", timeout, time.Since(startTime), err)
			}
		}
	})
}

func TestVanishedWaitersDelayAWriterByOneTermInTotal(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		var callers sync.WaitGroup
		for turnID := range uint32(20) {
			// None of these callers repeats or ends its request.
			callers.Go(func() {
				request := &quirev1.TakeTurnRequest{Prefixes: []string{"source/"}, HoldMs: uint32(lease.MaxTerm.Milliseconds()), TurnId: turnID + 1}
				if _, err := api.TakeTurn.Call(f.Context(), f.peers[0], request); err != nil {
					f.Error(err)
				}
			})
		}
		callers.Wait()
		startTime := time.Now()
		if _, err := f.client.Put(f.Context(), "source/key", nil); err != nil || time.Since(startTime) > lease.MaxTerm+2*time.Second {
			f.Errorf("Put returned %v after %v of simulated time", err, time.Since(startTime))
		}
	})
}
