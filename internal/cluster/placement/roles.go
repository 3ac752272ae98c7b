package placement

import (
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

// capacity counts the nodes that are not draining, and those of them that can take each role.
type capacity struct{ nodeCount, voterCount, storageCount int }

func (c *capacity) addNode(node *topologypb.Node) {
	c.nodeCount += convertBool(!node.IsDraining)
	c.voterCount += convertBool(canTakeRole(node, RoleVoter))
	c.storageCount += convertBool(canTakeRole(node, RoleStorage))
}

func countCapacity(nodes []*topologypb.Node) (c capacity) {
	for _, node := range nodes {
		c.addNode(node)
	}
	return c
}

// getTolerance returns the stated or default fault tolerance, as far as the nodes allow it.
func (c capacity) getTolerance(stated *uint32) uint32 {
	tolerance := uint32(max(0, min((c.voterCount-1)/2, c.storageCount-1)))
	if stated != nil {
		return min(tolerance, *stated)
	}
	return min(tolerance, (MaxSmallClusterNodes-1)/2)
}

// validateCapacity returns an error unless the nodes of clusterMap allow its stated fault tolerance.
func validateCapacity(clusterMap *topologypb.ClusterMap) error {
	c, tolerance := countCapacity(clusterMap.Nodes), int(clusterMap.GetStatedFaultTolerance())
	switch {
	case clusterMap.StatedFaultTolerance == nil && c.nodeCount > MaxSmallClusterNodes:
		return errcode.New(errcode.InvalidArgument, "a cluster of %d nodes needs an explicit --fault-tolerance (2 suits most); only up to %d nodes is there a default",
			c.nodeCount, MaxSmallClusterNodes)
	case c.voterCount < 2*tolerance+1:
		return errcode.New(errcode.InvalidArgument, "fault tolerance %d needs %d voters, but only %d nodes could vote", tolerance, 2*tolerance+1, c.voterCount)
	case c.storageCount < tolerance+1:
		return errcode.New(errcode.InvalidArgument, "fault tolerance %d needs %d storage nodes, but only %d nodes could store data", tolerance, tolerance+1, c.storageCount)
	}
	return nil
}

// computeTargetTolerance lets a failure neither lower the fault tolerance nor count toward a rise.
func (p *planner) computeTargetTolerance() uint32 {
	var live capacity
	for _, m := range p.members {
		if !m.isFailed {
			live.addNode(m.Node)
		}
	}
	stated := p.next.StatedFaultTolerance
	return min(countCapacity(p.next.Nodes).getTolerance(stated), max(p.next.FaultTolerance, live.getTolerance(stated)))
}

func (p *planner) assignRoles() {
	p.assignVoters()
	c := countCapacity(p.next.Nodes)
	isSeparated := c.nodeCount >= minSeparatedRoleNodes && c.storageCount >= minStorageNodesPerVoter*(2*int(p.targetTolerance)+1)
	isDeclaredGateway := func(m *member) bool { return m.DeclaredRole == RoleGateway && !m.IsDraining }
	hasDeclaredGateways := slices.ContainsFunc(p.members, func(m *member) bool { return isDeclaredGateway(m) && !m.isFailed })
	for _, m := range p.members {
		isVoter := m.IsVoter && !m.IsLeavingVoter && !m.IsDraining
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
		if m.IsVoter && !m.IsLeavingVoter {
			voters = append(voters, m)
		}
	}
	isSettled := slices.Equal(getSortedIDs(voters), p.RaftVoters) && isEvery(voters, (*member).isUp)
	voterCount := 2*int(p.targetTolerance) + 1
	kept := filterItems(voters, func(m *member) bool {
		return canTakeRole(m.Node, RoleVoter) && !m.isFailed && (m.isResponsive() || slices.Contains(p.RaftVoters, m.Id))
	})
	unfit := subtractItems(voters, kept...)
	for len(kept) > voterCount {
		kept = subtractItems(kept, p.findWorstVoter(kept))
	}
	if isSettled && len(kept) == voterCount && len(unfit) == 0 {
		// The loop below takes the same voter again unless another one is strictly better.
		kept = subtractItems(kept, p.findWorstVoter(kept))
	}
	for len(kept) < voterCount {
		if candidate := p.findBestVoter(kept); candidate != nil {
			kept = append(kept, candidate)
		} else if unfit = subtractItems(unfit, kept...); len(unfit) > 0 {
			kept = append(kept, slices.MaxFunc(unfit, func(a, b *member) int { return convertBool(a.IsUp) - convertBool(b.IsUp) }))
		} else {
			break
		}
	}
	for _, m := range p.members {
		setDesiredVoter(m.Node, slices.Contains(kept, m))
	}
}

func setDesiredVoter(node *topologypb.Node, isDesired bool) {
	node.IsVoter, node.IsLeavingVoter = node.IsVoter || isDesired, node.IsVoter && !isDesired
}

// compareVoters orders a before b if it is the better voter beside the others in voters.
func (p *planner) compareVoters(a, b *member, voters []*member) int {
	getRank := func(m *member) []int {
		return []int{
			convertBool(!m.IsUp), convertBool(m.DeclaredRole != RoleVoter), countConflicts(m, voters),
			convertBool(!m.IsVoter), convertBool(m.Id != p.LeaderID), m.index,
		}
	}
	return slices.Compare(getRank(a), getRank(b))
}

func (p *planner) findWorstVoter(voters []*member) *member {
	return slices.MaxFunc(voters, func(a, b *member) int { return p.compareVoters(a, b, voters) })
}

// findBestVoter returns nil if no other node that is up can vote.
func (p *planner) findBestVoter(voters []*member) *member {
	candidates := filterItems(p.members, func(m *member) bool {
		return m.IsUp && canTakeRole(m.Node, RoleVoter) && (m.IsVoter || !m.isFull) && !slices.Contains(voters, m)
	})
	if len(candidates) == 0 {
		return nil
	}
	return slices.MinFunc(candidates, func(a, b *member) int { return p.compareVoters(a, b, voters) })
}
