package placement

import (
	"cmp"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// Roles that an operator can declare for a node.
const (
	RoleVoter   = "voter"
	RoleGateway = "gateway"
	RoleStorage = "storage"
)

const (
	// MaxSmallClusterNodes is the largest cluster that survives the destruction of any minority.
	MaxSmallClusterNodes = 9
	// From minSeparatedRoleNodes on, voters hold no shards, chunks or indexes, provided that
	// minStorageNodesPerVoter nodes for each voter can hold them.
	minSeparatedRoleNodes   = 20
	minStorageNodesPerVoter = 3
)

// ValidateRole returns an error unless role is empty or a role that an operator can declare.
func ValidateRole(role string) error {
	if !slices.Contains([]string{"", RoleVoter, RoleGateway, RoleStorage}, role) {
		return errcode.New(errcode.InvalidArgument, "role is %q; expected %s, %s or %s", role, RoleVoter, RoleGateway, RoleStorage)
	}
	return nil
}

// GetCopyCount returns the number of members that a shard or blob group should have.
func GetCopyCount(faultTolerance uint32, storageNodeCount int) int {
	return min(max(3, int(faultTolerance)+1), storageNodeCount)
}

// GetWriteQuorum returns the number of synced copies, of copyCount, that acknowledge a write.
func GetWriteQuorum(faultTolerance uint32, copyCount int) int {
	return min(max(2, int(faultTolerance)+1), copyCount)
}

// GetDesiredVoters returns the voters that the Raft configuration should converge to.
func GetDesiredVoters(clusterMap *topologypb.ClusterMap) (ids []topology.NodeID) {
	for _, node := range clusterMap.Nodes {
		if node.IsVoter && !node.IsLeavingVoter {
			ids = append(ids, node.Id)
		}
	}
	return ids
}

func canTakeRole(node *topologypb.Node, role string) bool {
	return !node.IsDraining && (node.DeclaredRole == "" || node.DeclaredRole == role)
}

// computeTargetTolerance lets a failure neither lower the fault tolerance nor count toward a rise. It does not rise so far that
// every write would need a full disk.
func (p *planner) computeTargetTolerance() uint32 {
	liveNodes := filterItems(p.next.Nodes, func(node *topologypb.Node) bool { return !p.getMember(node.Id).isFailed })
	writableCount := countIf(liveNodes, func(node *topologypb.Node) bool { return !p.getMember(node.Id).isFull })
	reachable := min(countCapacity(liveNodes, p.capacity.stated).getTolerance(), uint32(max(0, writableCount-1)))
	return min(p.capacity.getTolerance(), max(p.next.FaultTolerance, reachable))
}

func (p *planner) assignRoles() {
	p.assignVoters()
	c, voterCount := p.capacity, 2*int(p.targetTolerance)+1
	nonVoters := filterItems(p.members, func(m *member) bool { return canTakeRole(m.Node, RoleStorage) && !m.isDesiredVoter() })
	isSeparated := c.nodeCount >= minSeparatedRoleNodes && c.storageCount >= minStorageNodesPerVoter*voterCount &&
		countHosts(nonVoters) >= min(max(3, voterCount), len(c.storageHosts))
	isDeclaredGateway := func(m *member) bool { return m.DeclaredRole == RoleGateway && !m.IsDraining }
	hasDeclaredGateways := slices.ContainsFunc(p.members, func(m *member) bool { return isDeclaredGateway(m) && !m.isFailed })
	for _, m := range p.members {
		isVoter := m.isDesiredVoter() && !m.IsDraining
		m.IsStorage = canTakeRole(m.Node, RoleStorage) && (!isSeparated || !isVoter)
		m.IsCommitGateway = isDeclaredGateway(m) ||
			!hasDeclaredGateways && (isVoter || c.nodeCount <= MaxSmallClusterNodes && canTakeRole(m.Node, RoleGateway))
	}
}

// assignVoters keeps 2f+1 voters. A voter is marked as leaving only when another one takes its seat.
func (p *planner) assignVoters() {
	var voters []*member
	for _, m := range p.members {
		if m.IsLeavingVoter && !slices.Contains(p.RaftVoters, m.Id) && !slices.Contains(p.RaftLearners, m.Id) {
			m.IsVoter, m.IsLeavingVoter = false, false
		}
		if m.isDesiredVoter() {
			voters = append(voters, m)
		}
	}
	if len(voters) == 1 && p.isSeedlessSoleVoter(voters[0]) {
		return
	}
	kept := p.chooseVoters(voters, p.targetTolerance)
	if len(kept) <= 2*int(p.targetTolerance) && p.next.FaultTolerance < p.targetTolerance {
		// A part of the further voters could give some hosts half of the votes.
		kept = p.chooseVoters(voters, p.next.FaultTolerance)
	}
	setDesiredVoters(p.Input, p.next, getSortedIDs(kept))
}

// isSeedlessSoleVoter reports whether m keeps the only vote until it leaves or has a seed, for the reason of validateSeeds.
func (p *planner) isSeedlessSoleVoter(m *member) bool {
	return p.targetTolerance == 0 && m.Id == p.LeaderID && len(p.RaftVoters) == 1 && !m.IsDraining && !hasMemberSeed(p.Input, p.next, m.Id)
}

// chooseVoters returns the voters for fault tolerance f that follow the current voters, or fewer if there are too few nodes.
func (p *planner) chooseVoters(voters []*member, f uint32) []*member {
	voterCount := 2*int(f) + 1
	kept := filterItems(voters, func(m *member) bool {
		return canTakeRole(m.Node, RoleVoter) && !m.isFailed && (m.isResponsive() || slices.Contains(p.RaftVoters, m.Id))
	})
	isSafe := func(m *member) bool { return p.isSafeVoter(m, kept, f) }
	for !isEvery(kept, isSafe) {
		kept = subtractItems(kept, p.findWorstVoter(subtractItems(kept, filterItems(kept, isSafe)...), kept))
	}
	for len(kept) > voterCount {
		kept = subtractItems(kept, p.findWorstVoter(kept, kept))
	}
	if len(kept) == voterCount && len(voters) == voterCount && slices.Equal(getSortedIDs(voters), p.RaftVoters) && isEvery(voters, (*member).isUp) {
		// The loop below takes the same voter again unless another one is strictly better.
		kept = subtractItems(kept, p.findWorstVoter(kept, kept))
	}
	for len(kept) < voterCount {
		if candidate := p.findBestVoter(kept, f); candidate != nil {
			kept = append(kept, candidate)
		} else if unfit := subtractItems(voters, kept...); len(unfit) > 0 {
			kept = append(kept, slices.MaxFunc(unfit, func(a, b *member) int {
				return cmp.Or(convertBool(isSafe(a))-convertBool(isSafe(b)), convertBool(a.IsUp)-convertBool(b.IsUp))
			}))
		} else {
			break
		}
	}
	p.cancelVoteMoves(kept, f)
	for _, m := range listExcessFullMembers(kept, len(kept)) {
		if successor := p.findBestVoter(subtractItems(kept, m), f); successor != nil && !successor.isFull {
			kept[slices.Index(kept, m)] = successor
		}
	}
	return kept
}

// cancelVoteMoves replaces each of voters that failed before its promotion by a voter that is leaving. The move would otherwise never end.
func (p *planner) cancelVoteMoves(voters []*member, f uint32) {
	for index, successor := range voters {
		if !successor.isFailed || slices.Contains(p.RaftVoters, successor.Id) {
			continue
		}
		others := subtractItems(voters, successor)
		leaving := filterItems(p.members, func(m *member) bool {
			return m.IsLeavingVoter && slices.Contains(p.RaftVoters, m.Id) && !slices.Contains(voters, m) && p.isSafeVoter(m, others, f)
		})
		if len(leaving) > 0 {
			voters[index] = slices.MinFunc(leaving, func(a, b *member) int { return p.compareVoters(a, b, others) })
		}
	}
}

func setDesiredVoters(input Input, next *topologypb.ClusterMap, ids []topology.NodeID) {
	for _, node := range next.Nodes {
		isDesired := slices.Contains(ids, node.Id)
		node.IsVoter, node.IsLeavingVoter = node.IsVoter || isDesired, node.IsVoter && !isDesired
		losesOnlyVote := node.IsLeavingVoter && node.Id == input.LeaderID && len(input.RaftVoters) == 1
		node.NeedsSeed = (node.NeedsSeed || losesOnlyVote) && !hasMemberSeed(input, next, node.Id)
	}
}

// compareVoters orders a before b if it is the better voter beside the others in voters.
func (p *planner) compareVoters(a, b *member, voters []*member) int {
	getRank := func(m *member) []int {
		return []int{
			convertBool(!m.IsUp), countHostPeers(m, voters), convertBool(m.DeclaredRole != RoleVoter), countConflicts(m, voters),
			convertBool(!m.IsVoter), convertBool(m.Id != p.LeaderID), m.index,
		}
	}
	return slices.Compare(getRank(a), getRank(b))
}

// isSafeVoter reports whether a vote for m beside the other voters leaves a quorum after the destruction of as
// many hosts as the cluster can tolerate. A voter that is down is better than an unsafe one, since it may return.
func (p *planner) isSafeVoter(m *member, voters []*member, f uint32) bool {
	if countHostPeers(m, voters) == 0 {
		return true
	}
	// Each vote that is still missing may go to a host of its own.
	sizes := append(countByDomain(append(subtractItems(voters, m), m), getHost), slices.Repeat(domainSizes{1}, int(f))...)
	return sizes.countSpanned(int(f)+1) > p.capacity.getHostTolerance(f)
}

func (p *planner) findWorstVoter(candidates, voters []*member) *member {
	return slices.MaxFunc(candidates, func(a, b *member) int { return p.compareVoters(a, b, voters) })
}

// findBestVoter returns nil if no other node that is up is a safe voter.
func (p *planner) findBestVoter(voters []*member, f uint32) *member {
	hasFullHalf := countIf(voters, func(m *member) bool { return m.IsUp && m.isFull }) >= int(f)
	candidates := filterItems(p.members, func(m *member) bool {
		return m.IsUp && canTakeRole(m.Node, RoleVoter) && (m.IsVoter && !hasFullHalf || !m.isFull) && !slices.Contains(voters, m) && p.isSafeVoter(m, voters, f)
	})
	if len(candidates) == 0 {
		return nil
	}
	return slices.MinFunc(candidates, func(a, b *member) int { return p.compareVoters(a, b, voters) })
}
