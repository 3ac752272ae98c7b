package blob

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/hedge"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

const (
	// A write is hedged once it is late by writeAllowance plus the time that its bytes take at hedgeBytesPerSecond.
	// A hedge stores further copies, and a bundle group's spare member covers shorter delays.
	writeAllowance      = 20 * time.Millisecond
	hedgeBytesPerSecond = 100 << 20
	// overBudgetStragglerDivisor leaves each member one full chunk.
	overBudgetStragglerDivisor = 16
	// failurePenalty is how long writes avoid a member after one has failed on it.
	failurePenalty = time.Second
	// A member whose mean latency exceeds slowMemberFactor times the lane's median by slowMemberMargin
	// is avoided in the same way, since a write waits for the slowest member of its quorum.
	slowMemberFactor = 2
	slowMemberMargin = 5 * time.Millisecond
)

// groupChoices lists the writable groups of one map.
type groupChoices struct {
	clusterMap *topology.Map
	// A group is in one of these lists, by its kind.
	regular, forBundles, spare []*topologypb.BlobGroup
	// local are the regular and bundle groups with this node as a member.
	local []*topologypb.BlobGroup
}

// memberState is what the writes on one lane have shown about a member.
type memberState struct {
	// overdueCount counts the running calls that have passed the hedge delay.
	overdueCount int
	// stragglerBytes is the memory of the running calls that no write waits for any more.
	stragglerBytes int
	// avoidUntil follows a failure, and slowUntil a high meanLatency.
	avoidUntil, slowUntil time.Time
	meanLatency           time.Duration
	// overtakenAt is the last time that a deferred call completed a quorum before this member had answered.
	overtakenAt time.Time
}

// writeLane is the state of the writes on one transport lane.
type writeLane struct {
	method putMethod
	// maxStragglerBytes bounds memberState.stragglerBytes: past it, writes skip the member.
	maxStragglerBytes int
	// While stragglerBytes exceeds stragglerBudgetBytes, that bound is lower by overBudgetStragglerDivisor.
	stragglerBudgetBytes int
	hedger               hedge.Hedger

	// mutex guards members, and the mutable fields of the lane's memberCalls.
	mutex   sync.Mutex
	members map[topology.NodeID]*memberState
	// stragglerBytes is the sum over members.
	stragglerBytes int
	// medianCallLatency is a running estimate over the calls to other nodes.
	medianCallLatency time.Duration
	// latestAttemptTime is the start of the latest attempt that chooseDeferredMembers saw.
	latestAttemptTime time.Time
}

// getMember creates the state if needed. The caller holds l.mutex.
func (l *writeLane) getMember(id topology.NodeID) *memberState {
	member := l.members[id]
	if member == nil {
		member = &memberState{}
		l.members[id] = member
	}
	return member
}

// addStragglerBytes requires l.mutex.
func (l *writeLane) addStragglerBytes(member *memberState, byteCount int) {
	member.stragglerBytes += byteCount
	l.stragglerBytes += byteCount
}

// hasReachedStragglerLimit requires l.mutex.
func (l *writeLane) hasReachedStragglerLimit(member *memberState) bool {
	if l.stragglerBytes > l.stragglerBudgetBytes {
		return member.stragglerBytes >= l.maxStragglerBytes/overBudgetStragglerDivisor
	}
	return member.stragglerBytes >= l.maxStragglerBytes
}

// fitness orders members, and groups by the worst member that their write quorum needs. Only the last value excludes a
// group. Without a zone every write needs all members of a spare group, and must then wait for a slow one.
type fitness int

const (
	fitnessFast fitness = iota
	fitnessSlow
	fitnessOverdue
	fitnessUnusable
)

func (l *writeLane) getFitness(id topology.NodeID, now time.Time) fitness {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch member := l.getMember(id); {
	case l.hasReachedStragglerLimit(member) || now.Before(member.avoidUntil):
		return fitnessUnusable
	case member.overdueCount > 0:
		return fitnessOverdue
	case now.Before(member.slowUntil):
		return fitnessSlow
	}
	return fitnessFast
}

// recordCallLatency makes writes avoid member if it is much slower than the others. The caller holds
// l.mutex.
func (l *writeLane) recordCallLatency(member *memberState, latency time.Duration) {
	switch step := l.medianCallLatency / 32; {
	case step == 0:
		l.medianCallLatency = latency
	case latency > l.medianCallLatency:
		l.medianCallLatency += step
	default:
		l.medianCallLatency -= step
	}
	// The sample is capped, so that it takes several slow calls.
	limit := slowMemberFactor*l.medianCallLatency + slowMemberMargin
	if member.meanLatency += (min(latency, 2*limit) - member.meanLatency) / 8; member.meanLatency > limit {
		member.slowUntil, member.meanLatency = time.Now().Add(failurePenalty), limit
	}
}

func (c *Client) getGroupChoices() *groupChoices {
	clusterMap := c.env.View.GetState().Map
	if choices := c.groupChoices.Load(); choices != nil && choices.clusterMap == clusterMap {
		return choices
	}
	choices := &groupChoices{clusterMap: clusterMap}
	for _, group := range placement.ListWritableGroups(clusterMap.ClusterMap) {
		switch {
		case group.AvoidedZone != "":
			choices.spare = append(choices.spare, group)
			continue
		case group.IsForBundles:
			choices.forBundles = append(choices.forBundles, group)
		default:
			choices.regular = append(choices.regular, group)
		}
		if slices.Contains(group.Members, c.env.NodeID) {
			choices.local = append(choices.local, group)
		}
	}
	c.groupChoices.Store(choices)
	return choices
}

// getMemberFitness counts a member as unusable if it is unhealthy, or its disk has reached refusingLevel.
func (c *Client) getMemberFitness(lane *writeLane, member topology.NodeID, refusingLevel disk.SpaceLevel, now time.Time) fitness {
	if c.env.View.GetState().FullNodes[member] >= refusingLevel || member != c.env.NodeID && !c.env.Peers.IsHealthy(member) {
		return fitnessUnusable
	}
	return lane.getFitness(member, now)
}

// assessGroup also returns the number of fast members of group.
func (c *Client) assessGroup(lane *writeLane, group *topologypb.BlobGroup, refusingLevel disk.SpaceLevel, now time.Time) (result fitness, fastCount int) {
	var counts [fitnessUnusable + 1]int
	var required fitness
	for _, member := range group.Members {
		own := c.getMemberFitness(lane, member, refusingLevel, now)
		if counts[own]++; member == group.RequiredMember {
			required = own
		}
	}
	for total := counts[fitnessFast]; total < int(group.WriteQuorum) && result < fitnessUnusable; total += counts[result] {
		result++
	}
	return max(result, required), counts[fitnessFast]
}

// chooseGroup returns a random writable group outside excludedIDs with the best fitness, and as many fast members as it
// can find. It returns nil if there is no group.
// A batch may use the reserved space, and a small one prefers local groups and bundle groups.
func (c *Client) chooseGroup(lane *writeLane, isBatch bool, excludedIDs []uint64) (best *topologypb.BlobGroup, bestFitness fitness) {
	choices, now := c.getGroupChoices(), time.Now()
	candidateLists := [4][]*topologypb.BlobGroup{2: choices.regular, 3: choices.spare}
	if isBatch && lane == &c.bundleLane {
		candidateLists[0], candidateLists[1] = choices.local, choices.forBundles
	}
	refusingLevel := disk.SpaceReserved
	if isBatch {
		refusingLevel = disk.SpaceExhausted
	}
	bestSlack := 0
	for listIndex, groups := range candidateLists {
		if listIndex == 2 && best.GetIsForBundles() && bestFitness == fitnessFast && len(best.Members) > int(best.WriteQuorum) {
			// The spare member covers a slow one. Storage nodes have smaller machines and busier disks.
			break
		}
		// The first probes are independent, which keeps the choice even when some groups are unhealthy.
		// The scan after them finds any group that is left.
		randomProbeCount := min(2*len(groups)-2, 16)
		for probe, index := 0, 0; len(groups) > 0 && probe < randomProbeCount+len(groups); probe++ {
			if index = (index + 1) % len(groups); probe <= randomProbeCount {
				index = rand.N(len(groups))
			}
			group := groups[index]
			if slices.Contains(excludedIDs, group.Id) {
				continue
			}
			own, fastCount := c.assessGroup(lane, group, refusingLevel, now)
			if fastCount == len(group.Members) && !slices.ContainsFunc(group.Members, c.env.View.GetState().IsSlow) {
				return group, fitnessFast
			}
			if slack := fastCount - int(group.WriteQuorum); best == nil || own < bestFitness || own == bestFitness && slack > bestSlack {
				best, bestFitness, bestSlack = group, own, slack
			}
		}
	}
	return best, bestFitness
}
