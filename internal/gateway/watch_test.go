package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestWatchRefusesInvalidRequests(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		for _, request := range []*quirev1.WatchRequest{{After: 1000}, {Prefix: strings.Repeat("a", 1025)}} {
			if _, err := api.Watch.Call(f.Context(), f.peers[0], request); !errcode.Has(err, errcode.InvalidArgument) {
				f.Errorf("request %.100v returned error %v, expected invalid_argument", request, err)
			}
		}
	})
}

// The second transaction is larger than a response should be, and spans all shards.
func TestWatchBoundsResponsesBetweenTransactions(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		keyCounts := []int{1, 2000, 1}
		for _, keyCount := range keyCounts {
			_, err := f.client.Transact(f.Context(), func(tx *quire.Tx) error {
				for index := range keyCount {
					tx.Put(fmt.Sprintf("%c%01000d", 'a'+index%26, index), nil)
				}
				return nil
			})
			if err != nil {
				f.Fatal(err)
			}
		}
		responseCount := 0
		for after := uint64(1); len(keyCounts) > 0; responseCount++ {
			response, err := api.Watch.Call(f.Context(), f.peers[responseCount%3], &quirev1.WatchRequest{After: after, MaxWaitMs: 1000})
			if err != nil {
				f.Fatal(err)
			}
			for _, transaction := range response.Transactions {
				if len(transaction.Changes) != keyCounts[0] {
					f.Fatalf("version %d has %d changes, expected %d", transaction.Version, len(transaction.Changes), keyCounts[0])
				}
				keyCounts = keyCounts[1:]
			}
			after = response.Through
		}
		if responseCount < 2 {
			f.Error("one response held all transactions")
		}
	})
}

// Each watch reserves 16 KiB of the 64 MiB that a small node has for requests.
func TestWatchCountIsBoundedByMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) { config.MemoryBytes = 256 << 20 }})
		client := cluster.Connect()
		pool := transport.NewPool(transport.PoolConfig{Dial: cluster.Network.NewDialer(testcluster.ClientAddress), Path: transport.ClientPath})
		defer pool.Close()
		peer := pool.GetPeer(transport.Target{Address: cluster.GetAddress(0)})
		ctx, cancel := context.WithCancel(t.Context())
		var watches sync.WaitGroup
		defer watches.Wait()
		defer cancel()
		for range 4096 {
			watches.Go(func() {
				_, _ = api.Watch.Call(ctx, peer, &quirev1.WatchRequest{Prefix: "idle/", After: 1, MaxWaitMs: 30_000})
			})
		}
		time.Sleep(3 * time.Second)
		if _, err := api.Watch.Call(ctx, peer, &quirev1.WatchRequest{}); !errcode.Has(err, errcode.Overloaded) {
			t.Errorf("one more watch returned error %v, expected overloaded", err)
		}
		if _, err := client.Put(ctx, "key", nil); err != nil {
			t.Errorf("a put beside the watches failed: %v", err)
		}
		cancel()
		time.Sleep(time.Second)
		if _, err := api.Watch.Call(t.Context(), peer, &quirev1.WatchRequest{}); err != nil {
			t.Errorf("a watch failed after the others had ended: %v", err)
		}
	})
}

// The watches exceed the limits of a connection and of a lane on other calls.
func TestIdleWatchesRarelyPollAndExcludeNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const watchCount, commonPrefix, idleDuration = 33_000, "only watches send this/", 15 * time.Second
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) { config.MemoryBytes = 16 << 30 }})
		client := cluster.Connect()
		var requestCount, eventCount atomic.Int64
		cluster.Network.SetTap(func(from, _ string, _ uint64, data []byte) {
			if from == testcluster.ClientAddress {
				requestCount.Add(int64(bytes.Count(data, []byte(commonPrefix))))
			}
		})
		ctx, cancel := context.WithCancel(t.Context())
		var watches sync.WaitGroup
		defer watches.Wait()
		defer cancel()
		for index := range watchCount {
			watches.Go(func() {
				for _, err := range client.Watch(ctx, fmt.Sprint(commonPrefix, index), quire.AfterVersion(1)) {
					if err == nil {
						eventCount.Add(1)
					} else if ctx.Err() == nil {
						t.Errorf("watch %d failed: %v", index, err)
						cancel()
					}
				}
			})
		}
		time.Sleep(idleDuration)
		if count := requestCount.Load(); count > 2*watchCount {
			t.Errorf("%d watches sent %d requests in %v, expected at most two each", watchCount, count, idleDuration)
		}
		// The upload shares the lane of the watches.
		if _, err := client.Put(ctx, commonPrefix+"12345", make([]byte, 1<<20)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(100 * time.Millisecond)
		if count := eventCount.Load(); count != 5 {
			t.Errorf("%d watches got an event, expected the 5 whose prefixes the key has", count)
		}
	})
}
