package membershiptest

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// runWithUndialableNode adds a fourth node, which can open connections but whose port refuses them. The port
// closes before the join, or otherwise once the cluster is healthy with that node.
func runWithUndialableNode(t *testing.T, isClosedBeforeJoin bool) {
	const addedIndex = 3
	var closedAddress atomic.Value
	options := testcluster.Options{NodeCount: addedIndex, Init: quire.InitOptions{MaxIndexPartitionObjects: 1000, RepairDelay: 5 * time.Second}}
	options.ConfigureNode = func(index int, config *node.Config) {
		if index != addedIndex {
			refuseDials(config, &closedAddress)
		}
	}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		const objectCount = 260
		client := f.Connect(0)
		for index := range objectCount {
			_, err := client.Put(t.Context(), fmt.Sprintf("%cm/%d", 'a'+index%26, index), make([]byte, 100))
			f.requireNoError(err)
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
		f.requireCommit(client)
		f.retryUntilSuccess(func() error {
			_, err := client.Search(t.Context(), quire.MatchPrefix(""))
			return err
		})
	})
}

func TestJoinOfAnUndialableNodeStopsNoSearch(t *testing.T) {
	runWithUndialableNode(t, true)
}

func TestMemberThatBecomesUndialableStopsNoSearch(t *testing.T) {
	runWithUndialableNode(t, false)
}

// partitionLeader blocks the leader's links to every node without a vote, and to voterCount voters. It returns the other nodes.
func (f *fixture) partitionLeader(voterCount int) (voters, nonVoters []int) {
	f.t.Helper()
	leader := f.FindLeader()
	for index := range f.GetNodeCount() {
		if !slices.Contains(f.getNodeStatus(index).Roles, "voter") {
			nonVoters = append(nonVoters, index)
		} else if index != leader {
			voters = append(voters, index)
		}
	}
	f.Partition([]int{leader}, slices.Concat(nonVoters, voters[:voterCount]))
	return voters, nonVoters
}

// The other three nodes are a connected majority with two of the three voters.
func TestLeaderThatReachesOnlyOneOfThreePeersHandsOver(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 4, Init: quire.InitOptions{RepairDelay: 5 * time.Second}}, func(_ *testing.T, f *fixture) {
		client := f.Connect()
		f.partitionLeader(1)
		time.Sleep(10 * time.Second)
		f.requireCommit(client)
	})
}

func TestLeaderThatReachesOnlyVotersHandsOver(t *testing.T) {
	options := testcluster.Options{NodeCount: 9, Init: quire.InitOptions{FaultTolerance: new(1), RepairDelay: 5 * time.Second}}
	runCluster(t, options, func(_ *testing.T, f *fixture) {
		client := f.Connect()
		f.partitionLeader(0)
		time.Sleep(10 * time.Second)
		f.requireCommit(client)
	})
}

// The leader reaches one voter, and that one reaches only the third, which alone hears a majority.
func TestLeadershipPassesThroughAVoterWithoutAMajority(t *testing.T) {
	runCluster(t, newSeparatedOptions(7), func(_ *testing.T, f *fixture) {
		voters, nonVoters := f.partitionLeader(1)
		f.Partition(voters[1:], nonVoters)
		time.Sleep(10 * time.Second)
		f.requireCommit(f.Connect(voters[0]))
	})
}

func TestLeaderThatCannotDialMostNodesHandsOver(t *testing.T) {
	var blockedIndex atomic.Int64
	blockedIndex.Store(-1)
	options := newSeparatedOptions(7)
	assignRole := options.ConfigureNode
	options.ConfigureNode = func(index int, config *node.Config) {
		assignRole(index, config)
		dial := config.Dial
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if isStorageNode := address >= "127.0.0.1:7403"; isStorageNode && int64(index) == blockedIndex.Load() {
				return nil, syscall.ECONNREFUSED
			}
			return dial(ctx, address)
		}
	}
	runCluster(t, options, func(_ *testing.T, f *fixture) {
		leader := f.FindLeader()
		blockedIndex.Store(int64(leader))
		f.Network.ResetConnections(f.GetAddress(leader))
		time.Sleep(20 * time.Second)
		f.waitUntilSettled(7)
	})
}

func TestHandoverSkipsAVoterWithAStalledDisk(t *testing.T) {
	runClusterWithDiskFaults(t, 0, newSeparatedOptions(7), func(_ *testing.T, f *fixture) {
		leader := f.FindLeader()
		stalled, intact := (leader+1)%3, (leader+2)%3
		f.faults.GetDisk(stalled).Stall(90 * time.Second)
		defer time.Sleep(90 * time.Second)
		client := f.Connect(intact)
		f.requireCommit(client)
		// The delay makes the stalled voter answer first.
		f.Network.SetSendDelay(f.GetAddress(intact), 5*time.Millisecond)
		f.Partition([]int{leader}, []int{3, 4, 5, 6})
		time.Sleep(10 * time.Second)
		f.requireCommit(client)
	})
}

// The undialable voter still sends pre-vote requests.
func TestVoterRestartsBesideAnUndialableVoter(t *testing.T) {
	var closedAddress atomic.Value
	configureNode := func(_ int, config *node.Config) { refuseDials(config, &closedAddress) }
	runCluster(t, testcluster.Options{NodeCount: 3, ConfigureNode: configureNode}, func(_ *testing.T, f *fixture) {
		indexes := f.listLeaderFirst()
		closedAddress.Store(f.GetAddress(indexes[2]))
		f.Network.ResetConnections(f.GetAddress(indexes[2]))
		time.Sleep(dormancyDelay)
		f.Restart(indexes[1])
		f.requireCommit(f.Connect(indexes[0]))
	})
}

func TestClientsAvoidANodeWithoutALinkToTheLeader(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		httpClient := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return f.Network.NewDialer(testcluster.ClientAddress)(ctx, address)
		}}}
		for _, followerRank := range []int{1, 2} {
			indexes, client := f.listLeaderFirst(), f.Connect()
			f.Partition(indexes[:1], []int{indexes[followerRank]})
			time.Sleep(5 * time.Second)
			response, err := httpClient.Get("http://" + f.GetAddress(indexes[followerRank]) + "/readyz")
			f.requireNoError(err)
			if f.requireNoError(response.Body.Close()); response.StatusCode != http.StatusServiceUnavailable {
				t.Errorf("/readyz has status %d, expected 503", response.StatusCode)
			}
			for range 10 {
				f.requireNoError(f.putObject(client))
			}
			f.Heal()
			f.waitUntilSettled(3)
		}
	})
}

// refuseDials makes the node's new connections to closedAddress fail.
func refuseDials(config *node.Config, closedAddress *atomic.Value) {
	dial := config.Dial
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if address == closedAddress.Load() {
			return nil, syscall.ECONNREFUSED
		}
		return dial(ctx, address)
	}
}
