package placement

import (
	"maps"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// The fault tolerance f of a map sets the numbers of voters and copies. Where nodes share hosts, fewer than f
// hosts may be dispensable. An operator sees that lower number.

// capacity counts the nodes that are not draining, and those of them that can take each role.
type capacity struct {
	nodeCount, voterCount, storageCount int
	voterHosts, storageHosts            domainSizes
	// memberHosts includes the draining nodes.
	memberHosts domainSizes
	// stated is nil for the default fault tolerance.
	stated *uint32
}

func countCapacity(nodes []*topologypb.Node, stated *uint32) capacity {
	areHostsDistinct := !isSingleHost(nodes)
	countNodes := func(isCounted func(*topologypb.Node) bool) (int, domainSizes) {
		counted, counts := filterItems(nodes, isCounted), map[string]int{}
		if !areHostsDistinct {
			return len(counted), slices.Repeat(domainSizes{1}, len(counted))
		}
		for _, node := range counted {
			counts[node.Host]++
		}
		return len(counted), sortSizes(slices.Collect(maps.Values(counts)))
	}
	c := capacity{nodeCount: len(nodes) - countIf(nodes, (*topologypb.Node).GetIsDraining), stated: stated}
	c.voterCount, c.voterHosts = countNodes(func(node *topologypb.Node) bool { return canTakeRole(node, RoleVoter) })
	c.storageCount, c.storageHosts = countNodes(func(node *topologypb.Node) bool { return canTakeRole(node, RoleStorage) })
	_, c.memberHosts = countNodes(func(*topologypb.Node) bool { return true })
	return c
}

// getTolerance returns the stated or default fault tolerance, as far as the nodes allow it.
func (c capacity) getTolerance() uint32 {
	tolerance := uint32(max(0, min((c.voterCount-1)/2, c.storageCount-1)))
	if c.stated != nil {
		return min(tolerance, *c.stated)
	}
	return min(tolerance, (MaxSmallClusterNodes-1)/2)
}

// getHostTolerance returns the number of hosts whose destruction the votes and the data survive, in the
// best placement for faultTolerance.
func (c capacity) getHostTolerance(faultTolerance uint32) int {
	f := min(int(faultTolerance), (c.voterCount-1)/2)
	storageLimit := len(c.storageHosts) - 1
	if c.stated == nil {
		// A higher default would make each write need hosts whose loss it claims to survive.
		storageLimit = len(c.storageHosts) / 2
	}
	return max(0, min(c.voterHosts.spreadEvenly(2*f+1).getTolerance(f+1), storageLimit))
}

// getWriteHostCount returns the number of hosts on which each write must be at faultTolerance.
func (c capacity) getWriteHostCount(faultTolerance uint32) int {
	return GetWriteQuorum(uint32(c.getHostTolerance(faultTolerance)), len(c.storageHosts))
}

// getWriteTolerance returns how many of storageHosts can be lost while a write quorum remains.
func (c capacity) getWriteTolerance(faultTolerance uint32, storageHosts domainSizes) int {
	return min(storageHosts.getTolerance(GetWriteQuorum(faultTolerance, c.storageCount)), len(storageHosts)-c.getWriteHostCount(faultTolerance))
}

// getServiceTolerance is getHostTolerance if a write quorum must remain too.
func (c capacity) getServiceTolerance(faultTolerance uint32) int {
	return min(c.getHostTolerance(faultTolerance), c.getWriteTolerance(faultTolerance, c.storageHosts))
}

// getReportedTolerance is getServiceTolerance if a majority of the memberCount members must remain too.
func (c capacity) getReportedTolerance(faultTolerance uint32, memberCount int) uint32 {
	return uint32(max(0, min(c.getServiceTolerance(faultTolerance), c.memberHosts.getTolerance(memberCount/2+1))))
}

// GetTargetTolerance returns the fault tolerance that clusterMap is configured for.
func GetTargetTolerance(clusterMap *topologypb.ClusterMap) uint32 {
	return countCapacity(clusterMap.Nodes, clusterMap.StatedFaultTolerance).getTolerance()
}

// DescribeTolerance returns the number of hosts without which reads and commits continue if all others are up:
// in the placement of clusterMap, and once the planner has reached its target.
func DescribeTolerance(clusterMap *topologypb.ClusterMap) (provided, target uint32) {
	c, memberCount := countCapacity(clusterMap.Nodes, clusterMap.StatedFaultTolerance), len(clusterMap.Nodes)
	provided = c.getReportedTolerance(min(clusterMap.FaultTolerance, c.getTolerance()), memberCount)
	if len(c.memberHosts) < memberCount {
		provided = min(provided, clusterMap.HostTolerance)
	}
	return provided, c.getReportedTolerance(c.getTolerance(), memberCount)
}

// validateCapacity returns an error unless the nodes of clusterMap allow its stated fault tolerance.
func validateCapacity(clusterMap *topologypb.ClusterMap) error {
	c, tolerance := countCapacity(clusterMap.Nodes, clusterMap.StatedFaultTolerance), int(clusterMap.GetStatedFaultTolerance())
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

// validateStatedTolerance is validateCapacity for a request that states the fault tolerance. It checks the
// hosts too. A join does not, since the second host of a cluster could never join.
func validateStatedTolerance(clusterMap *topologypb.ClusterMap) error {
	c, tolerance := countCapacity(clusterMap.Nodes, clusterMap.StatedFaultTolerance), clusterMap.GetStatedFaultTolerance()
	if err := validateCapacity(clusterMap); err != nil || c.getHostTolerance(tolerance) == int(tolerance) {
		return err
	}
	return errcode.New(errcode.InvalidArgument, "fault tolerance %d needs voters on %d hosts and storage nodes on %d, but only %d hosts could vote and %d could store data; "+
		"add hosts, correct --host, or state %d", tolerance, 2*tolerance+1, tolerance+1, len(c.voterHosts), len(c.storageHosts), min((len(c.voterHosts)-1)/2, len(c.storageHosts)-1))
}
