package placement

import (
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// listLostMembers returns the retired members of set if some of its data may have been only on them, and otherwise nil.
func (set *replicaSet) listLostMembers() []*member {
	isRetired := func(m *member) bool { return !m.isMember() }
	retired := filterItems(set.members, isRetired)
	if len(retired) < len(set.members) && (set.shard != nil || !set.hasWriteQuorum(isRetired)) {
		return nil
	}
	return retired
}

// acceptLostItems follows the removal of id with AcceptsDataLoss. Each of its groups that has lost a write quorum gets the remaining
// holders as its members, and a quorum of 1. That stops its writes, and lets a repair copy the union of their items.
func (p *planner) acceptLostItems(id topology.NodeID) (isChanged bool) {
	p.createPools()
	markLoss := func(group *topologypb.BlobGroup) {
		group.MinIntactLeaseEpoch = p.Watermarks.GetLogTimeMs()/1000 + 1
		p.addUploadCheck(group, 0)
		isChanged = true
	}
	onlyCopyGroupIDs := listOnlyCopyGroups(p.Input, id)
	for _, group := range p.next.BlobGroups {
		// A holder that is down may return with its fragments.
		coded := p.newCodedSet(group)
		hasLostFragments := group.Coding != nil && coded.dependsOn(p.getMember(id), func(m *member) bool { return m.isMember() && (!m.IsUp || coded.isCompleteOn(m)) })
		if slices.Contains(onlyCopyGroupIDs, group.Id) || hasLostFragments {
			markLoss(group)
		}
		set := p.newGroupSet(group)
		if !slices.Contains(group.Members, id) || set.listLostMembers() == nil {
			continue
		}
		holders := filterItems(slices.Concat(set.members, set.joining), (*member).isMember)
		if len(holders) == 0 {
			target, _ := set.chooseTarget(nil)
			if target == nil {
				continue
			}
			holders = []*member{target}
		}
		set.endMove(holders, writeRule{quorum: 1})
		markLoss(group)
	}
	if isChanged {
		p.next.IndexDropCount++ // An index may have the text of a lost body, which no rebuild can reproduce.
	}
	return isChanged
}

// listOnlyCopyGroups returns the groups in which the member id may have the last copy of an item, even if they keep a write quorum.
// Another member that is down may have that item too, unless id has a pending handoff.
func listOnlyCopyGroups(input Input, id topology.NodeID) (groupIDs []uint64) {
	p := newObserver(input)
	removed := p.getMember(id)
	isOtherDown := func(m *member) bool { return m != removed && m.isMember() && !m.IsUp }
	for _, set := range p.groups {
		mayHaveOnlyCopy := removed.isMember() && (set.mayHaveOnlyCopy(removed) || slices.Contains(set.members, removed) && removed.hasUncountedData())
		if mayHaveOnlyCopy && (slices.Contains(set.pendingHandoffs, removed) || !slices.ContainsFunc(set.members, isOtherDown)) {
			groupIDs = append(groupIDs, set.id)
		}
	}
	return groupIDs
}

// adoptSurplusHolders adds the nodes that have the data of a set to its members, if none of those responds. A history
// that a forced recovery dropped may have moved the data there, and retired the members. The write quorum stays true.
func (p *planner) adoptSurplusHolders() {
	if topology.GetLastRetainedVersion(p.next) == 0 {
		return
	}
	adoptHolders := func(set *replicaSet, hasData func(*member) bool) {
		if slices.ContainsFunc(set.members, (*member).isResponsive) {
			return
		}
		if holders := filterItems(p.members, hasData); len(holders) > 0 {
			set.endMove(slices.Concat(set.members, holders, subtractItems(set.joining, holders...)), writeRule{quorum: int(set.group.GetWriteQuorum())})
		}
	}
	for _, shard := range p.next.Shards {
		set := p.newShardSet(shard)
		if slices.ContainsFunc(set.members, (*member).isResponsive) || slices.ContainsFunc(p.members, set.isServedBy) {
			adoptHolders(set, set.isServedBy)
		} else if collector := p.findStripeCollector(set); collector != nil {
			adoptHolders(set, func(m *member) bool { return m == collector })
		}
	}
	for _, group := range p.next.BlobGroups {
		adoptHolders(p.newGroupSet(group), func(m *member) bool { return m.IsUp && slices.Contains(m.Report.SurplusGroups, group.Id) })
	}
}

// findStripeCollector returns a node with some stripes of set that can copy the rest from other nodes, or nil.
func (p *planner) findStripeCollector(set *replicaSet) *member {
	missing := set.ranges
	for _, m := range p.members {
		if m.IsUp && m.Report.DurableVersion >= set.feedFloor {
			if missing = missing.Subtract(m.HeldRanges); len(missing) == 0 {
				return m
			}
		}
	}
	return nil
}

// describeUnavailability names set, of which no running node can supply some data, and says what an operator can do.
func (set *replicaSet) describeUnavailability() string {
	name, nextStep := fmt.Sprintf("group %d", set.id), "start those nodes on their current disks, or run `quire cluster remove --accept-data-loss ID` for each whose disk is gone"
	if set.shard != nil {
		if name = "range " + set.ranges[0].String(); len(set.ranges) > 1 {
			name += fmt.Sprintf(" and the other %d of shard %d", len(set.ranges)-1, set.id)
		}
	}
	if lost := set.listLostMembers(); lost != nil && set.shard != nil {
		nextStep = "they have left the cluster, so restore a backup into a new one"
	} else if lost != nil {
		nextStep = fmt.Sprintf("nodes %v have left the cluster, and `quire cluster remove --accept-data-loss %d` gives up their data and repairs the rest", getSortedIDs(lost), lost[0].Id)
	}
	return fmt.Sprintf("%s on nodes %v; %s", name, getSortedIDs(set.members), nextStep)
}
