package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func (f *fixture) createTenantSecret(prefix string) string {
	token, err := f.client.CreateToken(f.Context(), quire.TokenOptions{Prefix: prefix})
	if err != nil {
		f.Fatal(err)
	}
	return token.Secret
}

// runWithTurnWaiters runs test as the tenant "beta/", while callCount calls of TakeTurn wait on folderCount folders of "acme/".
func runWithTurnWaiters(t *testing.T, callCount, folderCount int, test func(ctx context.Context, f *fixture, neighbor *quire.Client)) {
	options := testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) { config.MemoryBytes = 8 << 30 }}
	runWithOptions(t, options, func(f *fixture) {
		config := f.cluster.GetClientConfig()
		config.Token = f.createTenantSecret("beta/")
		neighbor, err := quire.Connect(f.Context(), config)
		if err != nil {
			f.Fatal(err)
		}
		defer neighbor.Close()
		if _, err := f.client.Put(f.Context(), "beta/object", []byte{1}); err != nil {
			f.Fatal(err)
		}
		const callsPerConnection = 1000
		header := http.Header{"Authorization": {"Bearer " + f.createTenantSecret("acme/")}}
		var calls sync.WaitGroup
		defer calls.Wait()
		for range callCount / callsPerConnection {
			pool := transport.NewPool(transport.PoolConfig{Dial: config.Dial, Path: transport.ClientPath, Header: header})
			defer pool.Close()
			peer := pool.GetPeer(transport.Target{Address: f.cluster.GetAddress(0)})
			for index := range callsPerConnection {
				calls.Go(func() {
					_, _ = api.TakeTurn.Call(f.Context(), peer, &quirev1.TakeTurnRequest{Name: fmt.Sprintf("acme/%d/", index%folderCount), HoldMs: 2000})
				})
			}
			// The calls that get a turn return first, so that they free no handler later.
			time.Sleep(10 * time.Millisecond)
		}
		ctx, cancel := context.WithTimeout(f.Context(), 500*time.Millisecond)
		defer cancel()
		test(ctx, f, neighbor)
	})
}

func TestTurnWaitersFailNoTransactionOfAnotherTenant(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector needs too much memory for 10,000 goroutines")
	}
	runWithTurnWaiters(t, 5000, 1, func(ctx context.Context, f *fixture, neighbor *quire.Client) {
		var transactions sync.WaitGroup
		for index := range 256 {
			transactions.Go(func() {
				prefix := fmt.Sprintf("beta/%d/", index)
				_, err := neighbor.Transact(ctx, func(tx *quire.Tx) error {
					_, err := tx.List(ctx, prefix)
					tx.Put(prefix+"manifest", nil)
					return err
				})
				if err != nil {
					f.Errorf("Transact on the idle prefix %q failed: %v", prefix, err)
				}
			})
		}
		transactions.Wait()
	})
}

func TestTurnWaitersLeaveReadHandlersToAnotherTenant(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector needs too much memory for 68,000 goroutines")
	}
	runWithTurnWaiters(t, 34_000, 90, func(ctx context.Context, f *fixture, neighbor *quire.Client) {
		if _, err := neighbor.Get(ctx, "beta/object"); err != nil {
			f.Errorf("the Get of another tenant failed: %v", err)
		}
		if _, err := neighbor.List(ctx, "beta/"); err != nil {
			f.Errorf("the read of another tenant failed: %v", err)
		}
	})
}

func TestTurnWaitersOfAllGatewaysFitTheMemoryOfTheLeader(t *testing.T) {
	const nodeCount, memoryBytes, callCount, maxWaiterCount = 3, 128 << 20, 1500, 1024
	options := testcluster.Options{NodeCount: nodeCount, ConfigureNode: func(_ int, config *node.Config) { config.MemoryBytes = memoryBytes }}
	runWithOptions(t, options, func(f *fixture) {
		f.cluster.WaitUntilHealthy(time.Minute)
		header := http.Header{"Authorization": {"Bearer " + f.createTenantSecret("acme/")}}
		var calls sync.WaitGroup
		defer calls.Wait()
		pool := transport.NewPool(transport.PoolConfig{Dial: f.cluster.GetClientConfig().Dial, Path: transport.ClientPath, Header: header})
		defer pool.Close()
		var responseCount atomic.Int64
		for index := range callCount {
			peer := pool.GetPeer(transport.Target{Address: f.cluster.GetAddress(index % nodeCount)})
			calls.Go(func() {
				response, _ := api.TakeTurn.Call(f.Context(), peer, &quirev1.TakeTurnRequest{Name: "acme/key", HoldMs: 2000})
				if response.GetTicket() != 0 && response.GetSnapshot() != 0 {
					responseCount.Add(1)
				}
			})
		}
		time.Sleep(3 * time.Second)
		if waiterCount := callCount - responseCount.Load(); waiterCount > maxWaiterCount || waiterCount < maxWaiterCount/2 {
			f.Errorf("%d calls have no ticket and snapshot, expected %d to %d", waiterCount, maxWaiterCount/2, maxWaiterCount)
		}
	})
}

func TestWritersBeyondTheMemoryOfTheLeaderNeitherQueueNorPassATurn(t *testing.T) {
	const nodeCount, memoryBytes, callCount, maxSendCount = 5, 128 << 20, 1500, 4
	options := testcluster.Options{NodeCount: nodeCount, ConfigureNode: func(_ int, config *node.Config) { config.MemoryBytes = memoryBytes }}
	runWithOptions(t, options, func(f *fixture) {
		f.cluster.WaitUntilHealthy(time.Minute)
		if _, err := api.TakeTurn.Call(f.Context(), f.peers[0], &quirev1.TakeTurnRequest{Name: "acme/", HoldMs: 2000}); err != nil {
			f.Fatal(err)
		}
		var calls sync.WaitGroup
		var commitCount, refusalCount atomic.Int64
		for index := range callCount {
			calls.Go(func() {
				for range maxSendCount {
					_, err := api.Commit.Call(f.Context(), f.peers[index%nodeCount], newRequest(newPut(fmt.Sprint("acme/", index), "")))
					if err == nil {
						commitCount.Add(1)
						return
					}
					f.expectCode(err, errcode.Overloaded, "lease")
					refusalCount.Add(1)
				}
			})
		}
		// A writer in the queue is refused only after api.MaxTurnWait, and the turn outlasts that.
		if time.Sleep(api.MaxTurnWait - time.Millisecond); commitCount.Load() != 0 || refusalCount.Load() == 0 {
			f.Errorf("during the turn, %d calls committed and %d were refused, expected only refusals", commitCount.Load(), refusalCount.Load())
		}
		if calls.Wait(); commitCount.Load() != callCount {
			f.Errorf("%d of %d calls committed after the turn", commitCount.Load(), callCount)
		}
	})
}

func TestTurnCallsOfOnePrincipalLeaveRoomForAnother(t *testing.T) {
	takeTurn := func(ctx context.Context, peer *transport.Peer, folder string, _ int) {
		_, _ = api.TakeTurn.Call(ctx, peer, &quirev1.TakeTurnRequest{Name: folder, HoldMs: 2000})
	}
	for name, sendCall := range map[string]func(ctx context.Context, peer *transport.Peer, folder string, index int){
		"TakeTurn": takeTurn,
		"Commit": func(ctx context.Context, peer *transport.Peer, folder string, index int) {
			_, _ = api.Commit.Call(ctx, peer, newRequest(newPut(fmt.Sprint(folder, index), "")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			const folderCount, callsPerFolder = 40, 32
			options := testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) { config.MemoryBytes = 128 << 20 }}
			runWithOptions(t, options, func(f *fixture) {
				header := http.Header{"Authorization": {"Bearer " + f.createTenantSecret("beta/")}}
				pool := transport.NewPool(transport.PoolConfig{Dial: f.cluster.GetClientConfig().Dial, Path: transport.ClientPath, Header: header})
				defer pool.Close()
				neighbor := pool.GetPeer(transport.Target{Address: f.cluster.GetAddress(0)})
				var calls sync.WaitGroup
				defer calls.Wait()
				// Each top-level folder is a flow of its own.
				for folderIndex := range folderCount {
					folder := fmt.Sprint(folderIndex, "/")
					takeTurn(f.Context(), f.peers[0], folder, 0)
					for index := range callsPerFolder {
						calls.Go(func() { takeTurn(f.Context(), f.peers[0], folder, index) })
					}
					time.Sleep(10 * time.Millisecond)
				}
				takeTurn(f.Context(), neighbor, "beta/", 0)
				startTime := time.Now()
				if sendCall(f.Context(), neighbor, "beta/", 0); time.Since(startTime) < time.Second {
					f.Errorf("the call of another principal returned after %v of simulated time, expected a wait for the turn", time.Since(startTime))
				}
			})
		})
	}
}
