package quire

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	minDiscoveryInterval = time.Second
	maxDiscoveryInterval = 30 * time.Second
	minProbeInterval     = time.Second
	maxProbeInterval     = 8 * time.Second
	probeTimeout         = time.Second
	// otherMemberInterval spaces a client's attempts at other members while commit gateways are reachable.
	otherMemberInterval = 50 * time.Millisecond
	// After commitGatewayAttemptCount gateways have failed a call, it alternates between commit gateways
	// and other members. It would time out before it had tried every commit gateway of a large cluster.
	commitGatewayAttemptCount = 3
)

// gatewayRank orders gateways by preference. Calls are spread over the gateways of the lowest rank.
type gatewayRank = int32

const (
	rankCommitGateway gatewayRank = iota
	// The next three ranks occur only in pickBest. After a leader change a client may avoid every commit
	// gateway, and its load on hundreds of nodes would flood the leader. So avoided commit gateways
	// precede all other members but the fallback, which replaces those that have also failed a probe.
	rankAvoidedCommitGateway
	rankFallback
	rankFailedCommitGateway
	// rankOther is any other member, or a configured endpoint that no member advertises.
	rankOther
	rankReportedDown
	rankAvoided
	rankUnhealthy
)

// gateway is one address that serves the public API.
type gateway struct {
	address        string
	peer           *transport.Peer
	discoveredRank atomic.Int32
	// isAvoided is set from a failover until a probe succeeds.
	isAvoided atomic.Bool
	// hasFailedProbe is set from the first failed probe until one succeeds.
	hasFailedProbe atomic.Bool
	// successCount distinguishes a busy gateway from a stalled one.
	successCount atomic.Uint64
}

func (g *gateway) isCommitGateway() bool { return g.discoveredRank.Load() == rankCommitGateway }

func (g *gateway) getRank() gatewayRank {
	switch {
	case !g.peer.IsHealthy():
		return rankUnhealthy
	case g.isAvoided.Load():
		return rankAvoided
	default:
		return g.discoveredRank.Load()
	}
}

// gatewayList is immutable.
type gatewayList struct {
	all []*gateway
	// preferred holds the gateways of rankCommitGateway.
	preferred []*gateway
	// homes has the same indexes as preferred.
	homes turn.Homes
	// forTransactions is the gateway at which transactions start, or nil to spread them too.
	forTransactions *gateway
}

// gatewaySet holds the configured and the discovered gateways.
type gatewaySet struct {
	pool            *transport.Pool
	seeds           []string
	list            atomic.Pointer[gatewayList]
	refreshRequests chan struct{}
	// otherMemberTime is the time of the last such attempt.
	otherMemberTime atomic.Pointer[time.Time]
	// fallback is the other member that last answered in place of a failed gateway, or nil.
	fallback atomic.Pointer[gateway]
}

func newGatewaySet(pool *transport.Pool, seeds []string) *gatewaySet {
	set := &gatewaySet{pool: pool, seeds: slices.Clone(seeds), refreshRequests: make(chan struct{}, 1)}
	set.list.Store(&gatewayList{})
	set.setEndpoints(nil)
	return set
}

// setEndpoints replaces the discovered gateways. It must not run concurrently with itself.
func (s *gatewaySet) setEndpoints(endpoints []*quirev1.Endpoint) {
	existing := map[string]*gateway{}
	for _, target := range s.list.Load().all {
		existing[target.address] = target
	}
	list, isAdded := &gatewayList{}, map[string]bool{}
	addGateway := func(address string, rank gatewayRank) {
		if isAdded[address] {
			return
		}
		isAdded[address] = true
		target := existing[address]
		if target == nil {
			target = &gateway{address: address, peer: s.pool.GetPeer(transport.Target{Address: address})}
		}
		target.discoveredRank.Store(rank)
		list.all = append(list.all, target)
		if rank == rankCommitGateway {
			list.preferred = append(list.preferred, target)
			list.homes.AddGateway(address)
		}
	}
	for _, endpoint := range endpoints {
		switch {
		case endpoint.IsDown:
			addGateway(endpoint.Address, rankReportedDown)
		case endpoint.IsCommitGateway:
			addGateway(endpoint.Address, rankCommitGateway)
			if endpoint.IsTransactionGateway {
				list.forTransactions = list.all[len(list.all)-1]
			}
		default:
			addGateway(endpoint.Address, rankOther)
		}
	}
	seedRank := rankOther
	if len(endpoints) == 0 {
		seedRank = rankCommitGateway
	}
	for _, address := range s.seeds {
		addGateway(address, seedRank)
	}
	s.list.Store(list)
}

// pickFirst returns the gateway for the first attempt of a call: previous, if it is set and usable.
func (s *gatewaySet) pickFirst(previous *gateway) *gateway {
	if previous != nil && previous.getRank() < rankAvoided {
		return previous
	}
	if preferred := s.list.Load().preferred; len(preferred) > 0 {
		if target := preferred[rand.IntN(len(preferred))]; target.getRank() == rankCommitGateway {
			return target
		}
	}
	return s.pickBest(func(*gateway) bool { return true })
}

// pickBest returns a random gateway of the lowest rank among the eligible ones, or nil.
func (s *gatewaySet) pickBest(isEligible func(*gateway) bool) *gateway {
	var best *gateway
	bestRank, tieCount, fallback := rankUnhealthy+1, 0, s.fallback.Load()
	for _, target := range s.list.Load().all {
		if target != fallback && target.discoveredRank.Load() > bestRank || !isEligible(target) {
			continue
		}
		rank := target.getRank()
		switch {
		case rank == rankOther && target == fallback:
			rank = rankFallback
		case rank != rankAvoided || !target.isCommitGateway():
		case target.hasFailedProbe.Load():
			rank = rankFailedCommitGateway
		default:
			rank = rankAvoidedCommitGateway
		}
		switch {
		case rank < bestRank:
			best, bestRank, tieCount = target, rank, 1
		case rank == bestRank:
			if tieCount++; rand.IntN(tieCount) == 0 {
				best = target
			}
		}
	}
	return best
}

// admitOtherMemberAttempt returns true at most once in otherMemberInterval.
func (s *gatewaySet) admitOtherMemberAttempt() bool {
	previous, now := s.otherMemberTime.Load(), time.Now()
	return (previous == nil || now.Sub(*previous) >= otherMemberInterval) && s.otherMemberTime.CompareAndSwap(previous, &now)
}

func (s *gatewaySet) requestRefresh() {
	select {
	case s.refreshRequests <- struct{}{}:
	default:
	}
}

func (c *Client) fetchEndpoints(ctx context.Context) (*quirev1.GetEndpointsResponse, error) {
	return invoke(ctx, c, &callOptions{}, api.GetEndpoints.Call, &quirev1.GetEndpointsRequest{})
}

// runDiscovery refreshes the gateways periodically and on request, until ctx ends.
func (c *Client) runDiscovery(ctx context.Context) {
	// A node that has just started does not know the leader yet.
	c.gateways.requestRefresh()
	for lifetime.Sleep(ctx, minDiscoveryInterval) {
		select {
		case <-ctx.Done():
			return
		case <-c.gateways.refreshRequests:
		case <-time.After(addJitter(maxDiscoveryInterval)):
		}
		if response, err := c.fetchEndpoints(ctx); err == nil {
			c.gateways.setEndpoints(response.Endpoints)
		}
	}
}

// avoidGateway ranks target below the other gateways until it can take a fresh snapshot, which a
// node that is paused or cut off from the quorum cannot.
func (c *Client) avoidGateway(target *gateway) {
	if target.isAvoided.Swap(true) {
		return
	}
	c.gateways.requestRefresh()
	c.tasks.Start(func(ctx context.Context) {
		defer target.isAvoided.Store(false)
		defer target.hasFailedProbe.Store(false)
		for interval := minProbeInterval; lifetime.Sleep(ctx, addJitter(interval)); interval = min(2*interval, maxProbeInterval) {
			if !slices.Contains(c.gateways.list.Load().all, target) || probeGateway(ctx, target) {
				return
			}
			target.hasFailedProbe.Store(true)
		}
	})
}

func probeGateway(ctx context.Context, target *gateway) (isUsable bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := api.Read.Call(ctx, target.peer, &quirev1.ReadRequest{})
	return err == nil
}

// addJitter returns a random duration from half of duration to duration.
func addJitter(duration time.Duration) time.Duration { return duration/2 + rand.N(duration/2+1) }
