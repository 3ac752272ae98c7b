package knownissuetest

import (
	"context"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// requestTurns sends callCount calls of TakeTurn for the tenant "acme/", spread over folderCount folders.
func (f *fixture) requestTurns(callCount, folderCount int) {
	f.t.Helper()
	const callsPerConnection = 1000
	token := f.createToken(quire.TokenOptions{Prefix: "acme/"})
	for firstIndex := 0; firstIndex < callCount; firstIndex += callsPerConnection {
		var frames []byte
		for index := firstIndex; index < min(firstIndex+callsPerConnection, callCount); index++ {
			payload, err := (&quirev1.TakeTurnRequest{Name: fmt.Sprintf("acme/%d/", index%folderCount), HoldMs: 2000}).MarshalVT()
			f.requireNoError(err)
			frames = append(frames, encodeRequestHeader(api.TakeTurn.GetName(), index+1, len(payload), codec.ComputeChecksum(payload))...)
			frames = append(frames, payload...)
		}
		connection := f.openFramedConnection(transport.ClientPath, token, transport.LaneRead)
		go func() { _, _ = io.Copy(io.Discard, connection) }()
		_, err := connection.Write(frames)
		f.requireNoError(err)
	}
	time.Sleep(10 * time.Millisecond)
}

func newSingleNodeOptions(memoryBytes int64) testcluster.Options {
	return testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) { config.MemoryBytes = memoryBytes }}
}

func TestKnownIssueTurnWaitersFailTheTransactionsOfAnotherTenant(t *testing.T) {
	knownissue.ExpectFailure(t, "transactions have or wait for a turn at its node")
	runCluster(t, newSingleNodeOptions(8<<30), func(t *testing.T, f *fixture) {
		neighbor := f.connectWithToken(f.createToken(quire.TokenOptions{Prefix: "beta/"}))
		f.requestTurns(5000, 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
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
					t.Errorf("Transact on the idle prefix %q failed: %v", prefix, err)
				}
			})
		}
		transactions.Wait()
	})
}

func TestKnownIssueTurnWaitersTakeEveryReadHandler(t *testing.T) {
	knownissue.ExpectFailure(t, "the lane is running")
	runCluster(t, newSingleNodeOptions(8<<30), func(t *testing.T, f *fixture) {
		f.putObjects(1, 1)
		neighbor := f.connectWithToken(f.createToken(quire.TokenOptions{Prefix: "objects/"}))
		f.requestTurns(34_000, 90)
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		if _, err := neighbor.Get(ctx, "objects/0"); err != nil {
			t.Fatalf("the Get of another tenant failed: %v", err)
		}
	})
}
