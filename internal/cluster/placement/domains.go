package placement

import (
	"cmp"
	"slices"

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

// writeRule is the write quorum of a group and its required member, or 0.
type writeRule struct {
	quorum     int
	requiredID topology.NodeID
}

func getWriteRule(group *topologypb.BlobGroup) writeRule {
	return writeRule{int(group.GetWriteQuorum()), group.GetRequiredMember()}
}

// countHolderHosts returns the least number of hosts on which a write to members under rule has a copy that isHolder accepts.
func countHolderHosts(members []*member, rule writeRule, isHolder func(*member) bool) int {
	holders := filterItems(members, isHolder)
	if rule.requiredID == 0 {
		return countByDomain(holders, getHost).countSpanned(rule.quorum - (len(members) - len(holders)))
	}
	hostCount := countHosts(holders)
	for _, absent := range members {
		if absent.Id != rule.requiredID {
			hostCount = min(hostCount, countHosts(subtractItems(holders, absent)))
		}
	}
	return hostCount
}

// countHolderHosts is the function of that name for the members of set. Any replica can supply a shard.
func (set *replicaSet) countHolderHosts(isHolder func(*member) bool) int {
	return countHolderHosts(set.members, cmp.Or(getWriteRule(set.group), writeRule{quorum: len(set.members)}), isHolder)
}

// hasWriteQuorum is topology.HasWriteQuorum for the group of set.
func (set *replicaSet) hasWriteQuorum(isCounted func(*member) bool) bool {
	return topology.HasWriteQuorum(set.group, func(id topology.NodeID) bool {
		return slices.ContainsFunc(set.members, func(m *member) bool { return m.Id == id && isCounted(m) })
	})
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

// getTargetRule returns the rule of a blob group on members. Where they share a failure domain, one of them is required if
// a write may then lack any one other. Otherwise the quorum is higher than GetWriteQuorum. See journal/required-member.md.
func (p *planner) getTargetRule(members []*member) writeRule {
	quorum := GetWriteQuorum(p.targetTolerance, len(members))
	for ; quorum < len(members) && !p.spansDomains(members, quorum, members, p.targetHostCount); quorum++ {
		required := filterItems(members, func(m *member) bool {
			return !p.spansDomains(subtractItems(members, m), quorum, members, p.targetHostCount)
		})
		if quorum == len(members)-1 && len(required) == 1 {
			return writeRule{quorum, required[0].Id}
		}
	}
	return writeRule{quorum: quorum}
}

// getMinWriteQuorum returns 2 if the map tolerates a failure, and otherwise 1.
func (p *planner) getMinWriteQuorum() int {
	return 1 + int(min(1, p.next.FaultTolerance, p.targetTolerance))
}

// isQuorumSafe reports whether each write quorum of group, which is on members, has nodeCount nodes and spans hostCount hosts.
func isQuorumSafe(members []*member, group *topologypb.BlobGroup, nodeCount, hostCount int) bool {
	return int(group.WriteQuorum) >= nodeCount && countHolderHosts(members, getWriteRule(group), func(*member) bool { return true }) >= hostCount
}

// keepsGroupHosts reports whether the group of set, on final and under rule, has each write on the required hosts, or on as many as now.
func (p *planner) keepsGroupHosts(set *replicaSet, final []*member, rule writeRule) bool {
	return countHolderHosts(final, rule, (*member).isMember) >= min(p.requiredHostCount, set.countHolderHosts((*member).isMember))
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
// and one has a required member or a higher quorum than the fault tolerance requires.
func IsInEveryRaisedQuorum(clusterMap *topologypb.ClusterMap, address string) bool {
	index, groups := slices.IndexFunc(clusterMap.Nodes, func(node *topologypb.Node) bool { return node.Address == address }), ListWritableGroups(clusterMap)
	return index >= 0 && isEvery(groups, func(group *topologypb.BlobGroup) bool {
		return !topology.HasWriteQuorum(group, func(id topology.NodeID) bool { return id != clusterMap.Nodes[index].Id })
	}) && slices.ContainsFunc(groups, func(group *topologypb.BlobGroup) bool {
		return group.RequiredMember != 0 || int(group.WriteQuorum) > GetWriteQuorum(clusterMap.FaultTolerance, len(group.Members))
	})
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
		for _, set := range p.listCodedSets() {
			tolerance = min(tolerance, set.countToleratedHosts((*member).isMember))
		}
		tolerance = max(tolerance, current)
	}
	p.next.HostTolerance = uint32(tolerance)
}
