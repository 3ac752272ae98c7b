package membership

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	discoveryInterval = 250 * time.Millisecond
	probeTimeout      = time.Second
	// listenDuration is the time in which a running cluster dials a member that has returned. It covers
	// one discoveryInterval or heartbeat interval, and the transport's dial backoff.
	listenDuration = time.Second
	// maxDownProbeCount bounds the down members that the leader probes in one discoveryInterval.
	maxDownProbeCount = 16
)

// Discovery finds the nodes that have a newer cluster map, without relying on the node's own map, which
// may be that of an old disk image. It probes the seeds, and learns from every node that connects. The
// leader probes the members that are down, since they may know no current member and have no seeds.
type Discovery struct {
	member *Member
	env    environment.Environment
	tasks  *lifetime.Group
	// hasLeaderMap is set once the process has had the map of a leader.
	hasLeaderMap atomic.Bool
	// hasHeardLeader is nil until FollowHeartbeats.
	hasHeardLeader atomic.Pointer[func() bool]

	mutex sync.Mutex
	// recoveryStart is the latest argument of DescribeWait.
	recoveryStart time.Time
	probes        map[string]probeState
}

// probeState describes the probes of one address. The times are those at which the probes began.
type probeState struct {
	isRunning               bool
	completedAt, answeredAt time.Time
}

// NewDiscovery returns a Discovery that has not started. The Member must have an identity.
func (m *Member) NewDiscovery(env environment.Environment) *Discovery {
	return &Discovery{member: m, env: env, tasks: lifetime.NewGroup(), probes: map[string]probeState{}}
}

// Start begins the probes. A voter's recovery waits for them, so they must not wait for the node's storage.
func (d *Discovery) Start(isLeader func() bool) {
	d.tasks.StartPeriodic(discoveryInterval, func(context.Context) {
		hasHeardLeader := d.hasHeardLeader.Load()
		d.startProbes(isLeader(), hasHeardLeader == nil || (*hasHeardLeader)())
	})
}

// FollowHeartbeats is called once the node sends heartbeats. fetchMap adopts the map of the node at an address, if it is newer.
func (d *Discovery) FollowHeartbeats(hasHeardLeader func() bool, fetchMap func(ctx context.Context, address string)) {
	d.hasHeardLeader.Store(&hasHeardLeader)
	d.tasks.StartPeriodic(discoveryInterval, func(ctx context.Context) {
		if peer := d.member.findNewerPeer(d.env.View.GetState().Map.Epoch); peer != nil {
			fetchMap(ctx, peer.Address)
		}
	})
}

// Close ends the probes.
func (d *Discovery) Close() { d.tasks.Stop() }

// DescribeWait returns why the voters in the node's map may be outdated, or "" if everything that the
// node could learn since recoveryStart agrees with that map.
func (d *Discovery) DescribeWait(recoveryStart time.Time) string {
	clusterMap := d.env.View.GetState().Map
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.recoveryStart = recoveryStart
	if peer := d.member.findNewerPeer(clusterMap.Epoch); peer != nil {
		return fmt.Sprintf("waiting for the cluster map of epoch %d from node %s", peer.Map.Epoch, peer.Address)
	}
	if time.Since(recoveryStart) < listenDuration {
		return fmt.Sprintf("waiting %v for nodes with a newer cluster map", listenDuration)
	}
	if peer := d.member.fencedPeer.Load(); peer != nil && !peer.seenAt.Before(recoveryStart) && time.Since(recoveryStart) < exchangeWaitDuration {
		return fmt.Sprintf("waiting for the forced recoveries of node %s", peer.address)
	}
	if seeds := d.listPendingSeeds(clusterMap); len(seeds) > 0 && !d.areSeedsExempt(clusterMap, seeds) {
		return fmt.Sprintf("seeds %v have not answered, and may have become voters. If they are not nodes of this cluster or have lost their disks, restart without them in --join", seeds)
	}
	return ""
}

// listPendingSeeds returns the seeds on which the recovery waits. It requires the mutex.
func (d *Discovery) listPendingSeeds(clusterMap *topology.Map) []string {
	// Other voters would know of a later promotion of a member. A sole voter can ask only the member.
	isSoleVoter := len(clusterMap.GetVoterIDs()) == 1
	return slices.DeleteFunc(slices.Clone(d.member.config.Seeds), func(seed string) bool {
		member := findMemberAt(clusterMap.ClusterMap, d.member.resolveSeed(seed))
		if member != nil && !member.IsDraining && isSoleVoter || d.member.isUnknownSeed(clusterMap, seed) {
			return !d.probes[seed].answeredAt.Before(d.recoveryStart)
		}
		return !d.probes[seed].completedAt.Before(d.recoveryStart)
	})
}

func findMemberAt(clusterMap *topologypb.ClusterMap, address string) *topologypb.Node {
	for _, node := range clusterMap.Nodes {
		if node.Address == address {
			return node
		}
	}
	return nil
}

func (d *Discovery) startProbes(isLeader, hasHeardLeader bool) {
	state, seeds := d.env.View.GetState(), d.member.config.Seeds
	d.mutex.Lock()
	defer d.mutex.Unlock()
	addresses := d.listPendingSeeds(state.Map)
	for _, address := range d.listWitnessAddresses(state.Map, addresses) {
		if d.probes[address].answeredAt.Before(d.recoveryStart) {
			addresses = append(addresses, address)
		}
	}
	if len(seeds) > 0 {
		// Even a node with a leader may have diverged from the cluster of a seed that it does not know.
		if seed := seeds[rand.IntN(len(seeds))]; !hasHeardLeader || isLeader && findMemberAt(state.Map.ClusterMap, seed) == nil {
			addresses = append(addresses, seed)
		}
	}
	if node := state.Map.FindNode(d.env.NodeID); node.GetIsVoter() || node.GetNeedsSeed() {
		for _, seed := range seeds {
			if d.member.isUnknownSeed(state.Map, seed) && time.Since(d.probes[seed].completedAt) >= unknownSeedProbeInterval {
				addresses = append(addresses, seed)
			}
		}
	}
	if isLeader {
		for _, index := range rand.Perm(len(state.DownNodes))[:min(len(state.DownNodes), maxDownProbeCount)] {
			addresses = append(addresses, state.Map.FindNode(state.DownNodes[index]).GetAddress())
		}
	}
	for _, address := range addresses {
		if probe := d.probes[address]; !probe.isRunning {
			probe.isRunning = true
			d.probes[address] = probe
			d.tasks.Start(func(ctx context.Context) { d.probeAddress(ctx, address) })
		}
	}
}

func (d *Discovery) probeAddress(ctx context.Context, address string) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	startTime := time.Now()
	response, err := d.member.describeNode(ctx, address)
	own := d.member.describeLineage()
	if err == nil && areComparable(own, response.Lineage) {
		d.member.saveSeedAddress(address, response.Node.GetAddress())
		// The connection through a load balancer stays open, so it might never reach the member that address stands for.
		if memberAddress := d.member.resolveSeed(address); memberAddress != address && memberAddress != response.Node.GetAddress() {
			response, err = d.member.describeNode(ctx, memberAddress)
		}
	}
	d.saveUnusedSeed(address)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	probe := probeState{completedAt: startTime, answeredAt: d.probes[address].answeredAt}
	// The map of a node with other forced recoveries counts only once the Fence has reconciled them.
	// A member that has lost its disk cannot say whether it had become a voter.
	isMember := findMemberAt(d.env.View.GetState().Map.ClusterMap, d.member.resolveSeed(address)) != nil
	// A name of several nodes may lead to another one than the member that it stands for, even to this node.
	isExpectedNode := !isMember || response.GetNode().GetAddress() == d.member.resolveSeed(address)
	if err == nil && isExpectedNode && (response.ClusterId != own.Map.ClusterId && !isMember || areComparable(own, response.Lineage)) {
		probe.answeredAt = startTime
	}
	d.probes[address] = probe
}

// describeNode exchanges lineages with whichever node serves address.
func (m *Member) describeNode(ctx context.Context, address string) (*membershippb.DescribeResponse, error) {
	response, err := describeMethod.Call(ctx, m.config.Pool.GetPeer(transport.Target{Address: address}), &membershippb.DescribeRequest{Lineage: m.describeLineage()})
	if err != nil {
		return nil, err
	}
	return response, m.observeLineage(response.Lineage.CloneVT())
}

// describeMemberAddress is describeNode for the advertised address of a member. It fails if the answering process advertises
// another one: a stale DNS record or route says nothing about that member.
func (m *Member) describeMemberAddress(ctx context.Context, address string) (*membershippb.DescribeResponse, error) {
	response, err := m.describeNode(ctx, address)
	if err == nil && response.Node.GetAddress() != address {
		return nil, errcode.New(errcode.Unavailable, "address %s leads to the node that advertises %s", address, response.Node.GetAddress())
	}
	return response, err
}
