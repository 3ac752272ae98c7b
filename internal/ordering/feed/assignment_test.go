package feed

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
)

const testVoterCount = 5

func newVoterMap(subscriberCount uint64) *topologypb.ClusterMap {
	clusterMap := &topologypb.ClusterMap{ClusterVersion: uint32(release.ClusterVersion7)}
	for id := uint64(1); id <= testVoterCount+subscriberCount; id++ {
		clusterMap.Nodes = append(clusterMap.Nodes, &topologypb.Node{Id: id, IsVoter: id <= testVoterCount})
	}
	return clusterMap
}

func countSubscribers(subscriberCount uint64, findRelay func(id uint64) uint64) map[uint64]int {
	counts := map[uint64]int{}
	for index := range subscriberCount {
		counts[findRelay(testVoterCount+1+index)]++
	}
	return counts
}

func TestRelaysExcludeVotersOnlyWhileTheRestHaveTheCapacity(t *testing.T) {
	for name, test := range map[string]struct {
		subscriberCount              uint64
		down, slow, behind, expected []uint64
	}{
		"healthy":                   {300, nil, nil, nil, []uint64{2, 3, 4, 5}},
		"one slow":                  {300, nil, []uint64{2}, nil, []uint64{3, 4, 5}},
		"two slow":                  {300, nil, []uint64{2, 3}, nil, []uint64{2, 4, 5}},
		"two slow of few":           {60, nil, []uint64{2, 3}, nil, []uint64{4, 5}},
		"two down and one slow":     {300, []uint64{2, 3}, []uint64{4}, nil, []uint64{4, 5}},
		"two down and one returned": {300, []uint64{2, 3}, nil, []uint64{4}, []uint64{1, 5}},
	} {
		state := &topology.State{Map: topology.NewMap(newVoterMap(test.subscriberCount)), LeaderID: 1, DownNodes: test.down, SlowNodes: test.slow, CatchingUpNodes: test.behind}
		counts := countSubscribers(test.subscriberCount, NewRelays(state).FindRelay)
		if !slices.Equal(slices.Sorted(maps.Keys(counts)), test.expected) || slices.Max(slices.Collect(maps.Values(counts))) > int(test.subscriberCount)/len(test.expected)+1 {
			t.Errorf("%s: the subscriber counts are %v, expected equal ones at voters %v", name, counts, test.expected)
		}
	}
}

func TestBatchesArePushedToServingAndStoringVoters(t *testing.T) {
	clusterMap := newVoterMap(10)
	clusterMap.Nodes[1].IsStorage, clusterMap.Nodes[2].IsStorage = true, true
	state := &topology.State{Map: topology.NewMap(clusterMap), LeaderID: 1, SlowNodes: []uint64{2}, DownNodes: []uint64{3}}
	if actual, expected := NewRelays(state).pushTargets, []uint64{2, 4, 5}; !slices.Equal(actual, expected) {
		t.Errorf("the push targets are %v, expected %v", actual, expected)
	}
}

func TestLossOfARelayMovesFewNodesAndSpreadsThem(t *testing.T) {
	const subscriberCount, lostID = 300, 2
	clusterMap := topology.NewMap(newVoterMap(subscriberCount))
	before, after := NewRelays(&topology.State{Map: clusterMap, LeaderID: 1}), NewRelays(&topology.State{Map: clusterMap, LeaderID: 1, DownNodes: []uint64{lostID}})
	movedCount := 0
	counts := countSubscribers(subscriberCount, func(id uint64) uint64 {
		if before.FindRelay(id) != after.FindRelay(id) {
			movedCount++
		}
		// Until the loss is announced, each node takes the next voter of its own list.
		return slices.DeleteFunc(before.listVoters(id, before.FindRelay(id)), func(voterID uint64) bool { return voterID == lostID })[0]
	})
	if expected := map[uint64]int{3: 100, 4: 100, 5: 100}; !maps.Equal(counts, expected) || movedCount > subscriberCount*35/100 {
		t.Errorf("%d nodes moved and the substitutes had %v, expected at most 35%% and %v", movedCount, counts, expected)
	}
}

func TestNodeFollowsASlowRelayWhoseCapacityIsNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const subscriberID = 6
		env := environmenttest.NewCluster(t, newVoterMap(2*maxSubscribersPerRelay)).Environments[subscriberID]
		env.View.SetLeader(1, 0)
		env.View.SetDownNodes([]uint64{4, 5})
		env.View.SetSlowNodes([]uint64{2}, nil)
		if id := (&fetcher{env: env}).chooseRelay(env.View.GetState()); id != 2 {
			t.Errorf("node %d follows voter %d, expected its own relay 2", subscriberID, id)
		}
	})
}

func TestOnlyScansOfABacklogWaitForASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastVersion = keyspace.InitialVersion + maxScannedCommitCount + 1
		server, log := NewServer(), testLog{}
		server.Reset(keyspace.InitialVersion)
		for version := keyspace.InitialVersion + 1; version <= lastVersion; version++ {
			log.publishCommit(server, version, "z/x")
		}
		pollAfter := func(after keyspace.Version) (keyspace.Version, error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			response, err := server.poll(ctx, &feedpb.FetchRequest{After: after}, keyspace.NewRangeSet(keyspace.NewPrefixRange("a/")), log)
			return response.GetThrough(), err
		}
		if through, err := pollAfter(keyspace.InitialVersion); err != nil || through != lastVersion-1 {
			t.Errorf("the first page ends at version %d with error %v, expected %d", through, err, lastVersion-1)
		}
		for range cap(server.backlogSlots) {
			server.backlogSlots <- struct{}{}
		}
		if _, err := pollAfter(keyspace.InitialVersion); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a backlog without a free slot returned error %v, expected a timeout", err)
		}
		if through, err := pollAfter(lastVersion - backlogStepCommitCount); err != nil || through != lastVersion {
			t.Errorf("a recent gap ends at version %d with error %v, expected %d", through, err, lastVersion)
		}
	})
}
