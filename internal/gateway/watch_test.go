package gateway_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/api"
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

func TestWatchCountIsBounded(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		ctx, cancel := context.WithCancel(f.Context())
		var watches sync.WaitGroup
		defer watches.Wait()
		defer cancel()
		for range 4096 {
			watches.Go(func() {
				_, _ = api.Watch.Call(ctx, f.peers[0], &quirev1.WatchRequest{Prefix: "idle/", After: 1, MaxWaitMs: 30_000})
			})
		}
		time.Sleep(time.Second)
		if _, err := api.Watch.Call(ctx, f.peers[0], &quirev1.WatchRequest{}); !errcode.Has(err, errcode.Overloaded) {
			f.Errorf("one more watch returned error %v, expected overloaded", err)
		}
		f.decideRequest(0, newRequest(newPut("key", "body")))
		cancel()
		time.Sleep(time.Second)
		if _, err := api.Watch.Call(f.Context(), f.peers[0], &quirev1.WatchRequest{}); err != nil {
			f.Errorf("a watch failed after the others had ended: %v", err)
		}
	})
}
