package routing

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/hedge"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	minDiscoveryInterval = time.Second
	maxDiscoveryInterval = 30 * time.Second
	minProbeInterval     = time.Second
	maxProbeInterval     = 2 * time.Second
	// reportedDiscoveryInterval applies while a commit gateway is reported as down or slow. No call would notice its recovery.
	reportedDiscoveryInterval = 4 * time.Second
	// repeatedFailoverWindow is the time after a failover in which the next one counts as a repetition.
	repeatedFailoverWindow = 5 * time.Second
	probeTimeout           = time.Second
	// minRedialInterval spaces the connections to an address that may be a load balancer.
	minRedialInterval = time.Second
	// overloadDuration is how long a gateway counts as overloaded after such a refusal.
	overloadDuration = 4 * time.Second
	// otherMemberInterval spaces a client's attempts at other members while commit gateways are reachable.
	otherMemberInterval = 50 * time.Millisecond
	// After commitGatewayAttemptCount gateways have failed a call, it alternates between commit gateways
	// and other members. It would time out before it had tried every commit gateway of a large cluster.
	commitGatewayAttemptCount = 3
	// gatewayAnswerLifetime is how long a read or commit that a commit gateway has served keeps calls from other members.
	gatewayAnswerLifetime = time.Second
)

// gatewayRank orders gateways by preference. Calls are spread over the gateways of the lowest rank.
type gatewayRank = int32

const (
	rankCommitGateway gatewayRank = iota
	// The avoided, fallback and failed ranks occur only in pickBest. After a leader change a client may avoid every commit
	// gateway, and its load on hundreds of nodes would flood the leader. So avoided commit gateways
	// precede all other members but the fallback, which replaces those that have also failed a probe.
	rankAvoidedCommitGateway
	// rankReportedCommitGateway is a commit gateway that the leader reports as down or slow.
	rankReportedCommitGateway
	rankFallback
	rankFailedCommitGateway
	// rankOther is any other member, or a configured endpoint that no member advertises.
	rankOther
	// rankReportedDown is any other member that the leader reports as down or slow.
	rankReportedDown
	rankAvoided
	rankUnhealthy
)

// Gateway is one address that serves the public API.
type Gateway struct {
	address        string
	peer           *transport.Peer
	discoveredRank atomic.Int32
	// isAvoided is set from a failover until a probe succeeds.
	isAvoided atomic.Bool
	// avoidanceTime is when isAvoided was last set, or nil.
	avoidanceTime atomic.Pointer[time.Time]
	// hasFailedProbe is set from the first failed probe until one succeeds.
	hasFailedProbe atomic.Bool
	// successCount distinguishes a busy gateway from a stalled one.
	successCount atomic.Uint64
	// overloadTime is the time of the last overloaded reply, or nil.
	overloadTime atomic.Pointer[time.Time]
	latencies    [callKindCount]hedge.Latency
	// lostTrialTime is when a trial at another gateway last overtook a transfer, or nil.
	lostTrialTime atomic.Pointer[time.Time]
	// isAdvertised is set if the address is known to be that of one member.
	isAdvertised atomic.Bool
}

func (g *Gateway) hasRecentOverload() bool {
	overloadTime := g.overloadTime.Load()
	return overloadTime != nil && time.Since(*overloadTime) < overloadDuration
}

// GetPeer returns the connections to g.
func (g *Gateway) GetPeer() *transport.Peer { return g.peer }

// IsUsable reports whether g is not nil, healthy and not avoided.
func (g *Gateway) IsUsable() bool { return g != nil && g.getRank() < rankAvoided }

func (g *Gateway) isCommitGateway() bool { return g.discoveredRank.Load() < rankOther }

// isReported reports whether the leader counts g as down or slow.
func (g *Gateway) isReported() bool {
	rank := g.discoveredRank.Load()
	return rank == rankReportedCommitGateway || rank == rankReportedDown
}

func getReportedRank(isCommitGateway bool) gatewayRank {
	if isCommitGateway {
		return rankReportedCommitGateway
	}
	return rankReportedDown
}

func (g *Gateway) getRank() gatewayRank {
	switch {
	case !g.peer.IsHealthy():
		return rankUnhealthy
	case g.isAvoided.Load() || g.peer.IsSuspected():
		return rankAvoided
	default:
		return g.discoveredRank.Load()
	}
}

// gatewayList is immutable.
type gatewayList struct {
	all []*Gateway
	// preferred holds the gateways of rankCommitGateway.
	preferred []*Gateway
	byAddress map[string]*Gateway
	byNodeID  map[uint64]*Gateway
	// hasRemoteReads is set if at most half of the members are commit gateways, which then hold few shards or none.
	hasRemoteReads bool
}

// setEndpoints replaces the discovered gateways. It must not run concurrently with itself.
func (r *Router) setEndpoints(endpoints []*quirev1.Endpoint) {
	existing, list := r.list.Load().byAddress, &gatewayList{byAddress: map[string]*Gateway{}, byNodeID: map[uint64]*Gateway{}}
	addGateway := func(address string, rank gatewayRank) {
		if list.byAddress[address] != nil {
			return
		}
		target := existing[address]
		if target == nil {
			target = &Gateway{address: address, peer: r.pool.GetPeer(transport.Target{Address: address})}
		}
		target.discoveredRank.Store(rank)
		list.all, list.byAddress[address] = append(list.all, target), target
		if rank == rankCommitGateway {
			list.preferred = append(list.preferred, target)
		}
	}
	for _, endpoint := range endpoints {
		switch {
		case endpoint.IsDown || endpoint.IsSlow:
			addGateway(endpoint.Address, getReportedRank(endpoint.IsCommitGateway))
		case endpoint.IsCommitGateway:
			addGateway(endpoint.Address, rankCommitGateway)
		default:
			addGateway(endpoint.Address, rankOther)
		}
		list.byNodeID[endpoint.NodeId] = list.byAddress[endpoint.Address]
	}
	list.hasRemoteReads = len(endpoints) > 0 && 2*len(list.preferred) <= len(endpoints)
	advertisedCount, seedRank := len(list.all), rankOther
	if len(endpoints) == 0 {
		seedRank = rankCommitGateway
	}
	for _, address := range r.seeds {
		addGateway(address, seedRank)
	}
	for index, target := range list.all {
		target.isAdvertised.Store(index < advertisedCount)
	}
	r.list.Store(list)
}

// pickFirst returns the gateway for the first attempt of a call: previous, if it is set and usable.
func (r *Router) pickFirst(previous *Gateway) *Gateway {
	if previous.IsUsable() {
		return previous
	}
	if preferred := r.list.Load().preferred; len(preferred) > 0 {
		if target := preferred[rand.IntN(len(preferred))]; target.getRank() == rankCommitGateway {
			return target
		}
	}
	return r.pickBest(func(*Gateway) bool { return true })
}

// pickBest returns a random gateway of the lowest rank among the eligible ones, or nil.
func (r *Router) pickBest(isEligible func(*Gateway) bool) *Gateway {
	var best *Gateway
	bestRank, tieCount, fallback := rankUnhealthy+1, 0, r.fallback.Load()
	for _, target := range r.list.Load().all {
		if target != fallback && target.discoveredRank.Load() > bestRank || !isEligible(target) {
			continue
		}
		rank := target.getRank()
		switch {
		case rank == rankOther && target == fallback && !r.hasAnsweringCommitGateway():
			rank = rankFallback
		case rank != rankAvoided || !target.isCommitGateway():
		case target.hasFailedProbe.Load() || target.peer.IsSuspected() || target.isReported():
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

func (r *Router) hasAnsweringCommitGateway() bool {
	answerTime := r.gatewayAnswerTime.Load()
	return answerTime != 0 && time.Since(r.readSliceOrigin)-time.Duration(answerTime) < gatewayAnswerLifetime
}

// admitOtherMemberAttempt returns true at most once in otherMemberInterval.
func (r *Router) admitOtherMemberAttempt() bool {
	previous, now := r.otherMemberTime.Load(), time.Now()
	return (previous == nil || now.Sub(*previous) >= otherMemberInterval) && r.otherMemberTime.CompareAndSwap(previous, &now)
}

func (r *Router) requestRefresh() {
	select {
	case r.refreshRequests <- struct{}{}:
	default:
	}
}

// avoidGateway ranks target below the other gateways until it can take a fresh snapshot, which a
// node that is paused or cut off from the quorum cannot.
func (r *Router) avoidGateway(target *Gateway) {
	if target.isAvoided.Swap(true) {
		return
	}
	r.requestRefresh()
	r.tasks.Start(func(ctx context.Context) {
		defer target.isAvoided.Store(false)
		defer target.hasFailedProbe.Store(false)
		// During an election, hedges overtake sound gateways. Only a repeated failover delays the probe.
		interval := minRetryBackoff
		if previous := target.avoidanceTime.Swap(new(time.Now())); previous != nil && time.Since(*previous) < repeatedFailoverWindow && time.Since(*previous) > checkInterval {
			interval = minProbeInterval
		}
		for ; lifetime.Sleep(ctx, lifetime.AddJitter(interval)); interval = min(max(2*interval, minProbeInterval), maxProbeInterval) {
			if lostTime := target.lostTrialTime.Load(); lostTime != nil && time.Since(*lostTime) < slowLinkDuration {
				continue
			}
			if !slices.Contains(r.list.Load().all, target) || probeGateway(ctx, target) {
				return
			}
			target.hasFailedProbe.Store(true)
		}
	})
}

func probeGateway(ctx context.Context, target *Gateway) (isUsable bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := api.Read.Call(ctx, target.peer, &quirev1.ReadRequest{})
	return err == nil
}

// GetAddresses returns the addresses of the discovered and the configured gateways.
func (r *Router) GetAddresses() (addresses []string) {
	for _, target := range r.list.Load().all {
		addresses = append(addresses, target.address)
	}
	return addresses
}
