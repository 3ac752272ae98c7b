package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// A failure domain is a host or a zone. If all members run on one host, each node counts as a host of its own.

// domainSizes has the number of some nodes in each failure domain, in descending order.
type domainSizes []int

func getHost(m *member) int { return m.host }

func getZone(m *member) int { return m.zone }

func countByDomain(members []*member, getDomain func(*member) int) domainSizes {
	var buffer [16]int
	domains, sizes := buffer[:0], make(domainSizes, 0, len(members))
	for _, m := range members {
		domains = append(domains, getDomain(m))
	}
	slices.Sort(domains)
	for index, domain := range domains {
		if index == 0 || domain != domains[index-1] {
			sizes = append(sizes, 0)
		}
		sizes[len(sizes)-1]++
	}
	return sortSizes(sizes)
}

func sortSizes(sizes []int) domainSizes {
	slices.Sort(sizes)
	slices.Reverse(sizes)
	return sizes
}

// countSpanned returns the least number of domains that any nodeCount of the nodes span.
func (sizes domainSizes) countSpanned(nodeCount int) (domainCount int) {
	for ; nodeCount > 0 && domainCount < len(sizes); domainCount++ {
		nodeCount -= sizes[domainCount]
	}
	return domainCount
}

// getTolerance returns how many domains can be lost while requiredCount nodes remain, which is at least 1.
// It is negative if there are fewer now.
func (sizes domainSizes) getTolerance(requiredCount int) int {
	spareCount := -requiredCount
	for _, size := range sizes {
		spareCount += size
	}
	return min(spareCount, sizes.countSpanned(spareCount+1)-1)
}

// spreadEvenly returns the sizes of the most even choice of nodeCount nodes.
func (sizes domainSizes) spreadEvenly(nodeCount int) domainSizes {
	chosen := make(domainSizes, len(sizes))
	for index, size := range slices.Backward(sizes) {
		chosen[index] = min(size, nodeCount/(index+1))
		nodeCount -= chosen[index]
	}
	return chosen
}

func countHosts(members []*member) int { return len(countByDomain(members, getHost)) }

// countHostPeers returns the number of other members on the host of m.
func countHostPeers(m *member, members []*member) int {
	return countIf(members, func(other *member) bool { return other != m && other.host == m.host })
}

func isSingleHost(nodes []*topologypb.Node) bool {
	return isEvery(nodes, func(node *topologypb.Node) bool { return node.Host == nodes[0].Host })
}

// countHolderHosts returns the least number of hosts on which a write that is on quorum of members has a
// copy that isHolder accepts.
func countHolderHosts(members []*member, quorum int, isHolder func(*member) bool) int {
	holders := filterItems(members, isHolder)
	return countByDomain(holders, getHost).countSpanned(quorum - (len(members) - len(holders)))
}

// countHolderHosts is the function of that name for the members of set. Any replica can supply a shard.
func (set *replicaSet) countHolderHosts(isHolder func(*member) bool) int {
	return countHolderHosts(set.members, cmp.Or(int(set.group.GetWriteQuorum()), len(set.members)), isHolder)
}

// spansDomains reports whether any quorum of holders, which are among members, is on hostCount hosts and in
// two zones, as far as the members allow that. Of only two zones, just one with a minority of the nodes can be
// lost, so a quorum may lie in the other.
func (p *planner) spansDomains(holders []*member, quorum int, members []*member, hostCount int) bool {
	if countByDomain(holders, getHost).countSpanned(quorum) < min(hostCount, countHosts(members)) {
		return false
	}
	if len(p.zoneIndexes) >= minZoneCount {
		return countByDomain(holders, getZone).countSpanned(quorum) >= min(2, len(countByDomain(members, getZone)))
	}
	isInMinorityZone := func(m *member) bool { return m.isMember() && 2*p.zoneSizes[m.zone] < len(p.members) }
	return countIf(holders, isInMinorityZone) < quorum || isEvery(members, isInMinorityZone)
}

// getTargetQuorum returns the write quorum of a blob group on members. Where members share a failure domain it
// is higher than GetWriteQuorum, so that writers and holders only need to count nodes.
func (p *planner) getTargetQuorum(members []*member) int {
	quorum := GetWriteQuorum(p.targetTolerance, len(members))
	for quorum < len(members) && !p.spansDomains(members, quorum, members, p.targetHostCount) {
		quorum++
	}
	return quorum
}

// getMinWriteQuorum returns 2 if the map tolerates a failure, and otherwise 1.
func (p *planner) getMinWriteQuorum() int {
	return 1 + int(min(1, p.next.FaultTolerance, p.targetTolerance))
}

// isQuorumSafe reports whether each write quorum of group, which is on members, has nodeCount nodes and spans hostCount hosts.
func isQuorumSafe(members []*member, group *topologypb.BlobGroup, nodeCount, hostCount int) bool {
	return int(group.WriteQuorum) >= nodeCount && countByDomain(members, getHost).countSpanned(int(group.WriteQuorum)) >= hostCount
}

// keepsGroupHosts reports whether the group of set, on final and with quorum, has each write on the required hosts, or on as many as now.
func (p *planner) keepsGroupHosts(set *replicaSet, final []*member, quorum int) bool {
	return countHolderHosts(final, quorum, (*member).isMember) >= min(p.requiredHostCount, set.countHolderHosts((*member).isMember))
}

// keepsShardHosts is keepsGroupHosts for a shard. A leaving replica counts whether or not hasCopy accepts it,
// since the feed floor may rely on it.
func (p *planner) keepsShardHosts(set *replicaSet, final []*member, hasCopy func(*member) bool) bool {
	holders := filterItems(set.members, func(m *member) bool { return hasCopy(m) || m.isMember() && !slices.Contains(final, m) })
	return countHosts(filterItems(final, hasCopy)) >= min(p.requiredHostCount, countHosts(holders))
}

// ListWritableGroups returns the blob groups in which a write may be acknowledged.
func ListWritableGroups(clusterMap *topologypb.ClusterMap) []*topologypb.BlobGroup {
	p := newPlanner(Input{Map: clusterMap}, clusterMap)
	// A new node counts from the planner's next map, which gives it the role and adds a group.
	p.requiredHostCount = min(p.requiredHostCount, countHosts(filterItems(p.members, func(m *member) bool { return m.IsStorage })))
	return filterItems(clusterMap.BlobGroups, func(group *topologypb.BlobGroup) bool {
		return !topology.IsGroupFenced(group) && len(group.Members) >= int(group.WriteQuorum) &&
			isQuorumSafe(p.getMembers(group.Members), group, p.getMinWriteQuorum(), p.requiredHostCount)
	})
}

// IsInEveryRaisedQuorum reports whether no writable blob group has a write quorum without the member at address,
// and one has a higher quorum than the fault tolerance requires.
func IsInEveryRaisedQuorum(clusterMap *topologypb.ClusterMap, address string) bool {
	index, groups := slices.IndexFunc(clusterMap.Nodes, func(node *topologypb.Node) bool { return node.Address == address }), ListWritableGroups(clusterMap)
	return index >= 0 && isEvery(groups, func(group *topologypb.BlobGroup) bool {
		return len(subtractItems(group.Members, clusterMap.Nodes[index].Id)) < int(group.WriteQuorum)
	}) && slices.ContainsFunc(groups, func(group *topologypb.BlobGroup) bool {
		return int(group.WriteQuorum) > GetWriteQuorum(clusterMap.FaultTolerance, len(group.Members))
	})
}

// A heartbeat is overdue after minSuspicionDelay, plus suspicionDelayPerMember for each member, since the interval grows with them.
const (
	minSuspicionDelay       = 400 * time.Millisecond
	suspicionDelayPerMember = 2 * time.Millisecond
)

// IsSuspected reports whether the member id is up with an overdue heartbeat, and a blob group needs it only because
// other members share a failure domain. Writers cannot avoid it, so the planner does not wait until it is down.
func IsSuspected(clusterMap *topologypb.ClusterMap, id topology.NodeID, health NodeHealth) bool {
	isOverdue := health.IsUp && health.Silence >= minSuspicionDelay+time.Duration(len(clusterMap.Nodes))*suspicionDelayPerMember
	// Each suspicion may add a group.
	return isOverdue && len(clusterMap.BlobGroups) < 2*blobGroupsPerNode*len(clusterMap.Nodes) && slices.ContainsFunc(clusterMap.BlobGroups, func(group *topologypb.BlobGroup) bool {
		quorum := int(group.WriteQuorum)
		return quorum == len(group.Members) && quorum > GetWriteQuorum(clusterMap.FaultTolerance, quorum) && slices.Contains(group.Members, id)
	})
}

// keepZonesWritable withdraws the suspicions in each zone that has no other node for new data. A group without
// that zone could acknowledge writes in a single one, while two have nodes up.
func (p *planner) keepZonesWritable() {
	for _, m := range filterItems(p.members, func(m *member) bool {
		return m.isSuspected && !slices.ContainsFunc(p.members, func(other *member) bool {
			return other.zone == m.zone && other.IsStorage == m.IsStorage && other.IsUp && !other.IsDraining && other.acceptsData() &&
				(m.IsStorage || other.DeclaredRole == m.DeclaredRole)
		})
	}) {
		m.isSuspected = false
	}
}

// updateHostTolerance lowers the map's host tolerance at once, and raises it as far as the placement provides it.
func (p *planner) updateHostTolerance() {
	// Further voters on the same hosts may give fewer hosts a majority.
	tolerance := min(p.capacity.getHostTolerance(p.next.FaultTolerance), p.capacity.getHostTolerance(p.targetTolerance)) * convertBool(!isSingleHost(p.next.Nodes))
	if current := int(p.next.HostTolerance); tolerance > current {
		voters := filterItems(p.getMembers(p.RaftVoters), (*member).isMember)
		tolerance = min(tolerance, countByDomain(voters, getHost).getTolerance(len(p.RaftVoters)/2+1))
		for _, set := range slices.Concat(p.shards, p.groups) {
			tolerance = min(tolerance, set.countHolderHosts((*member).isMember)-1)
		}
		tolerance = max(tolerance, current)
	}
	p.next.HostTolerance = uint32(tolerance)
}
