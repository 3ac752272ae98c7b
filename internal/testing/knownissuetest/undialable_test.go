package knownissuetest

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const failedSearchMessage = "a search of the whole store fails"

// runWithUndialableNode adds a fourth node, which can open connections but whose port refuses them. The port
// closes before the join, or otherwise once the cluster is healthy with that node.
func runWithUndialableNode(t *testing.T, isClosedBeforeJoin bool) {
	const addedIndex = 3
	var closedAddress atomic.Value
	options := testcluster.Options{NodeCount: addedIndex, Init: quire.InitOptions{MaxIndexPartitionObjects: 1000, RepairDelay: 5 * time.Second}}
	options.ConfigureNode = func(index int, config *node.Config) {
		dial := config.Dial
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if index != addedIndex && address == closedAddress.Load() {
				return nil, syscall.ECONNREFUSED
			}
			return dial(ctx, address)
		}
	}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		const objectCount = 260
		f.client = f.Connect(0)
		for index := range objectCount {
			f.requireNoError(f.putObject(fmt.Sprintf("%cm/%d", 'a'+index%26, index), 100))
		}
		if isClosedBeforeJoin {
			closedAddress.Store(f.GetAddress(addedIndex))
		}
		f.AddNode()
		time.Sleep(25 * time.Second)
		if !isClosedBeforeJoin {
			f.WaitUntilHealthy(recoveryTimeout)
			closedAddress.Store(f.GetAddress(addedIndex))
			f.Network.ResetConnections(f.GetAddress(addedIndex))
		}
		f.requireCommit()
		err := retryUntilSuccess(func() error {
			_, err := f.client.Search(t.Context(), quire.MatchPrefix(""))
			return err
		})
		if err != nil {
			t.Fatalf("%s for %v: %v", failedSearchMessage, recoveryTimeout, err)
		}
	})
}

func TestJoinOfAnUndialableNodeStopsNoSearch(t *testing.T) {
	runWithUndialableNode(t, true)
}

func TestKnownIssueMemberThatBecomesUndialableStopsSearches(t *testing.T) {
	knownissue.ExpectFailure(t, failedSearchMessage)
	runWithUndialableNode(t, false)
}
