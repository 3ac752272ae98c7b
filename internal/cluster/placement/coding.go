package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/erasure"
)

// A group with large chunks gets nine fragment holders on distinct hosts, at most three of them in one zone. A holder is replaced only by a
// successor that has reported all fragments. Where the nodes cannot carry the code, the members decode, and the coding ends once each of
// them has reported that. See journal/erasure-coding.md.

const (
	maxFragmentMovesPerNode = 16
	// maxCodingStartCount bounds the work of one pass.
	maxCodingStartCount = 64
)

// codedSet is the fragment holders of a group. successors has nil for an index without one.
type codedSet struct {
	group               *topologypb.BlobGroup
	holders, successors []*member
	// fragmentBytes is what each holder has, once all chunks are coded.
	fragmentBytes float64
}

func (p *planner) newCodedSet(group *topologypb.BlobGroup) *codedSet {
	set := &codedSet{group: group, holders: p.getMembers(group.Coding.GetHolders()), successors: make([]*member, erasure.FragmentCount)}
	for index, id := range group.Coding.GetSuccessors() {
		if id != 0 {
			set.successors[index] = p.getMember(id)
		}
	}
	return set
}

// listCodedSets returns a set for each group of the next map that has a coding.
func (p *planner) listCodedSets() (sets []*codedSet) {
	for _, group := range p.next.BlobGroups {
		if group.Coding != nil {
			sets = append(sets, p.newCodedSet(group))
		}
	}
	return sets
}

func (set *codedSet) getFinalHolder(index int) *member {
	return cmp.Or(set.successors[index], set.holders[index])
}

func (set *codedSet) hasNode(m *member) bool {
	return slices.Contains(set.holders, m) || slices.Contains(set.successors, m)
}

// isCompleteOn reports whether m, a holder, is up and has the fragment of every stub.
func (set *codedSet) isCompleteOn(m *member) bool {
	return m.isDependable() && !slices.Contains(m.Report.Coding.GetIncompleteGroups(), set.group.Id)
}

// countToleratedHosts returns how many hosts may fail while six of the holders that isCounted accepts remain. It is negative if there are fewer.
func (set *codedSet) countToleratedHosts(isCounted func(*member) bool) int {
	return countByDomain(filterItems(set.holders, isCounted), getHost).getTolerance(erasure.DataCount)
}

// dependsOn reports whether m may have fragments without which the other holders that isCounted accepts cannot restore a chunk.
func (set *codedSet) dependsOn(m *member, isCounted func(*member) bool) bool {
	return set.hasNode(m) && countIf(subtractItems(set.holders, m), isCounted) < erasure.DataCount
}

// storeCoding writes set to its group, under a new epoch if that changes anything.
func (set *codedSet) storeCoding(isDecoding bool) {
	coding := &topologypb.GroupCoding{IsDecoding: isDecoding}
	var successorIDs [erasure.FragmentCount]topology.NodeID
	for index, m := range set.holders {
		if coding.Holders = append(coding.Holders, m.Id); set.successors[index] != nil {
			successorIDs[index], coding.Successors = set.successors[index].Id, successorIDs[:]
		}
	}
	if current := set.group.Coding; current == nil || current.IsDecoding != isDecoding || !slices.Equal(current.Holders, coding.Holders) || !slices.Equal(current.Successors, coding.Successors) {
		set.group.Epoch++
		set.group.Coding, coding.Epoch = coding, set.group.Epoch
	}
}

func hasGroupEpoch(reported []*topologypb.GroupEpoch, groupID, epoch uint64) bool {
	return slices.ContainsFunc(reported, func(entry *topologypb.GroupEpoch) bool { return entry.GroupId == groupID && entry.Epoch == epoch })
}

func (p *planner) listStorageMembers() []*member {
	return filterItems(p.members, func(m *member) bool { return m.IsStorage && !m.IsDraining })
}

// getMaxZoneFragments returns the fragments of a chunk that one zone may have. Replicas in a single zone do not survive its loss either.
func (p *planner) getMaxZoneFragments() int {
	if len(countByDomain(p.listStorageMembers(), getZone)) > 1 {
		return erasure.ParityCount
	}
	return erasure.FragmentCount
}

// describeCodingObstacle returns "", or why the code would tolerate less than replicas do even if all members ran.
func (p *planner) describeCodingObstacle() string {
	storage, membersByZone, spreadCount := p.listStorageMembers(), map[int][]*member{}, 0
	for _, m := range storage {
		membersByZone[m.zone] = append(membersByZone[m.zone], m)
	}
	for _, members := range membersByZone {
		spreadCount += min(countHosts(members), p.getMaxZoneFragments())
	}
	switch tolerance := max(p.targetTolerance, p.next.GetStatedFaultTolerance()); {
	case topology.GetClusterVersion(p.next) < release.ClusterVersion7:
		return "the upgrade is not finalized; run `quire cluster finalize-upgrade`"
	case tolerance > erasure.ParityCount:
		return fmt.Sprintf("the fault tolerance is %d, and a coded body survives only %d hosts", tolerance, erasure.ParityCount)
	case countHosts(storage) < erasure.FragmentCount:
		return fmt.Sprintf("the cluster has %d storage hosts, and a coded body needs %d", countHosts(storage), erasure.FragmentCount)
	case spreadCount < erasure.FragmentCount:
		return fmt.Sprintf("a zone may have only %d of a body's %d fragments, and the %d zones have hosts for %d", erasure.ParityCount, erasure.FragmentCount, len(membersByZone), spreadCount)
	}
	return ""
}

// describeDecodingCause returns "" if chunks should be coded, and otherwise why they are replicated.
func (p *planner) describeDecodingCause() string {
	if p.next.CodingDelayMs == 0 {
		return "erasure coding is off"
	} else if obstacle := p.describeCodingObstacle(); obstacle != "" {
		return obstacle
	}
	hostCount := countHosts(filterItems(p.listStorageMembers(), func(m *member) bool { return !m.isFailed }))
	if requiredCount := erasure.DataCount + int(p.targetTolerance); hostCount < requiredCount {
		return fmt.Sprintf("%d storage hosts run, and a coded body needs %d for fault tolerance %d", hostCount, requiredCount, p.targetTolerance)
	}
	return ""
}

// codingPlanner has the state of one call of planCoding. loads and moveCounts are by member index.
type codingPlanner struct {
	*planner
	candidates       []*member
	maxZoneFragments int
	loads            []float64
	moveCounts       []int
}

// planCoding begins, repairs, balances and ends the codings of the groups.
func (p *planner) planCoding() {
	orphans := p.listOrphanedFragments()
	if p.next.CodingDelayMs == 0 && len(orphans) == 0 && !slices.ContainsFunc(p.next.BlobGroups, func(group *topologypb.BlobGroup) bool { return group.Coding != nil }) {
		return
	}
	c := &codingPlanner{
		planner: p, maxZoneFragments: p.getMaxZoneFragments(), loads: make([]float64, len(p.members)+1), moveCounts: make([]int, len(p.members)+1),
		candidates: filterItems(p.listStorageMembers(), func(m *member) bool { return m.IsUp && m.acceptsData() }),
	}
	isDecoding := p.describeDecodingCause() != ""
	var sets, uncoded []*codedSet
	for _, replicas := range p.groups {
		set := p.newCodedSet(replicas.group)
		set.fragmentBytes = float64(replicas.chunkBytes+replicas.codedBytes) / erasure.DataCount
		switch {
		case isDecoding && replicas.isDecoded() && p.areFragmentsReleased(set.group):
			set.group.Coding, set.group.DecodedCount, set.group.Epoch = nil, set.group.DecodedCount+1, set.group.Epoch+1
		case set.group.Coding != nil:
			set.finishMoves()
			sets = append(sets, set)
			c.accountSet(set, 1)
		case orphans[replicas.id] != nil || !isDecoding && replicas.chunkBytes >= erasure.MinChunkBytes:
			uncoded = append(uncoded, set)
		}
	}
	for _, set := range uncoded[:min(len(uncoded), maxCodingStartCount)] {
		if c.chooseHolders(set, orphans[set.group.Id]) {
			sets = append(sets, set)
			c.accountSet(set, 1)
		}
	}
	// The sets with the fewest running holders come first.
	slices.SortStableFunc(sets, func(a, b *codedSet) int {
		return countIf(a.holders, (*member).isUp) - countIf(b.holders, (*member).isUp)
	})
	searchCount := 0
	for _, set := range sets {
		if searchCount < maxCodingStartCount {
			searchCount += c.repairHolders(set, isDecoding)
		}
	}
	if !isDecoding {
		c.balanceFragments(sets)
	}
	for _, set := range sets {
		set.storeCoding(isDecoding)
	}
}

// isDecoded reports whether every member has a replica of each chunk at the current epoch, and no other node can supply a stub.
func (set *replicaSet) isDecoded() bool {
	return set.group.Coding.GetIsDecoding() && !set.isMoving() && len(set.group.PendingHandoffs) == 0 &&
		isEvery(set.members, func(m *member) bool { return m.IsUp && set.isListedIn(m.Report.Coding.GetDecodedGroups()) })
}

// areFragmentsReleased reports whether every fragment holder of group that has not failed has confirmed that no chunk needs it.
func (p *planner) areFragmentsReleased(group *topologypb.BlobGroup) bool {
	return isEvery(p.getMembers(group.Coding.GetHolders()), func(m *member) bool {
		return m.isFailed || m.IsUp && hasGroupEpoch(m.Report.Coding.GetReleasedGroups(), group.Id, group.Epoch)
	})
}

// listOrphanedFragments returns, by group and index, the nodes with fragments of a coding that the map has neither begun nor ended.
// A forced recovery may have dropped its beginning.
func (p *planner) listOrphanedFragments() map[uint64]map[int]*member {
	orphans := map[uint64]map[int]*member{}
	if topology.GetClusterVersion(p.next) < release.ClusterVersion7 {
		return nil
	}
	for _, m := range filterItems(p.members, (*member).isUp) {
		for _, surplus := range m.Report.Coding.GetSurplusSets() {
			if group := p.stripes.FindBlobGroup(surplus.GroupId); group != nil && group.Coding == nil && surplus.Generation > group.DecodedCount {
				if orphans[group.Id] == nil {
					orphans[group.Id] = map[int]*member{}
				}
				orphans[group.Id][int(surplus.Index)] = m
			}
		}
	}
	return orphans
}

// finishMoves promotes the successors that have all fragments, and drops those that cannot get them.
func (set *codedSet) finishMoves() {
	for index, m := range set.successors {
		switch {
		case m == nil:
		case m.IsUp && hasGroupEpoch(m.Report.Coding.GetCopiedGroups(), set.group.Id, set.group.Coding.Epoch):
			set.holders[index], set.successors[index] = m, nil
		case !m.isResponsive() || !m.IsStorage || !m.canStoreData():
			set.successors[index] = nil
		}
	}
}

func (c *codingPlanner) accountSet(set *codedSet, sign int) {
	for index, successor := range set.successors {
		c.loads[set.getFinalHolder(index).index] += float64(sign) * set.fragmentBytes
		if successor != nil {
			c.moveCounts[successor.index] += sign
		}
	}
}

// getFullness returns the fraction of the disk of m that its fragments and addedBytes take.
func (c *codingPlanner) getFullness(m *member, addedBytes float64) float64 {
	return (c.loads[m.index] + addedBytes) / float64(cmp.Or(m.Report.GetDiskTotalBytes(), 1<<40))
}

// findFragmentConflicts reports whether m, at index, would share a host with another running holder of set, or exceed the limit of its zone.
func findFragmentConflicts(set *codedSet, index int, m *member, maxZoneFragments int) (sharesHost, exceedsZone bool) {
	zoneCount := 1
	for otherIndex := range set.holders {
		if other := set.getFinalHolder(otherIndex); otherIndex != index && !other.isFailed {
			sharesHost, zoneCount = sharesHost || other.host == m.host, zoneCount+convertBool(other.zone == m.zone)
		}
	}
	return sharesHost, zoneCount > maxZoneFragments
}

// chooseHolder returns the emptiest node for index that is not busy, or nil. With mayExceedZone it resorts to a zone at its limit.
func (c *codingPlanner) chooseHolder(set *codedSet, index int, mayExceedZone bool) *member {
	var best *member
	var bestRank targetRank
	for _, m := range c.candidates {
		sharesHost, exceedsZone := findFragmentConflicts(set, index, m, c.maxZoneFragments)
		if sharesHost || exceedsZone && !mayExceedZone || set.hasNode(m) {
			continue
		}
		rank := targetRank{
			conflicts: convertBool(exceedsZone), isBusy: set.group.Coding != nil && c.moveCounts[m.index] >= maxFragmentMovesPerNode,
			load: c.getFullness(m, set.fragmentBytes), hash: hashNodeID(m.Id, set.group.Id),
		}
		if best == nil || rank.isBetterThan(bestRank) {
			best, bestRank = m, rank
		}
	}
	if bestRank.isBusy {
		return nil
	}
	return best
}

// chooseHolders reports whether the set has got nine holders, or has adopted orphans, which may leave an index without one.
func (c *codingPlanner) chooseHolders(set *codedSet, orphans map[int]*member) (isChosen bool) {
	set.holders = slices.Repeat([]*member{c.getMember(0)}, erasure.FragmentCount)
	for index := range set.holders {
		if m := orphans[index]; m != nil && !set.hasNode(m) {
			set.holders[index] = m
		}
	}
	// The emptiest nodes are chosen first, and must not all get data fragments, which serve the reads.
	for step := range set.holders {
		if index := (step + int(set.group.Id)) % erasure.FragmentCount; !set.holders[index].isMember() && orphans == nil {
			if set.holders[index] = c.chooseHolder(set, index, false); set.holders[index] == nil {
				return false
			}
		}
	}
	return true
}

func (c *codingPlanner) setSuccessor(set *codedSet, index int, successor *member) {
	c.accountSet(set, -1)
	set.successors[index] = successor
	c.accountSet(set, 1)
}

// repairHolders gives a successor to each holder that has failed, is leaving or is misplaced, and returns their number.
// A decoding set replaces only failed ones.
func (c *codingPlanner) repairHolders(set *codedSet, isDecoding bool) (startedCount int) {
	for index, m := range set.holders {
		sharesHost, exceedsZone := findFragmentConflicts(set, index, m, c.maxZoneFragments)
		if set.successors[index] != nil || !m.isFailed && (isDecoding || m.IsStorage && !sharesHost && !exceedsZone) {
			continue
		}
		if successor := c.chooseHolder(set, index, m.isFailed); successor != nil {
			c.setSuccessor(set, index, successor)
			startedCount++
		}
	}
	return startedCount
}

// balanceFragments moves at most one set off the fullest node of each zone.
func (c *codingPlanner) balanceFragments(sets []*codedSet) {
	if !isEvery(c.members, func(m *member) bool {
		return m.isFailed || m.IsUp && m.Uptime >= minBalanceUptime && !m.isVerifyingChunks()
	}) {
		return
	}
	sources, isZoneCovered := slices.Clone(c.candidates), map[int]bool{}
	slices.SortStableFunc(sources, func(a, b *member) int { return cmp.Compare(c.getFullness(b, 0), c.getFullness(a, 0)) })
	for _, source := range sources {
		if isZoneCovered[source.zone] {
			continue
		}
		isZoneCovered[source.zone] = true
		for _, set := range sets {
			index := slices.Index(set.holders, source)
			if index < 0 || set.fragmentBytes < minLargeGroupBytes || set.group.Coding == nil || slices.ContainsFunc(set.successors, func(m *member) bool { return m != nil }) {
				continue
			}
			target := c.chooseHolder(set, index, false)
			if target != nil && c.moveCounts[target.index] < maxFragmentMovesPerNode/4 && c.getFullness(target, set.fragmentBytes) < c.getFullness(source, 0)*(1-minFullnessGap) {
				c.setSuccessor(set, index, target)
				break
			}
		}
	}
}
