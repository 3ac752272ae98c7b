package placement

import (
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// isDependable reports whether m is up, can sync and send data, and holds what it reports.
func (m *member) isDependable() bool {
	return m.IsUp && !m.IsOutdated && !m.Report.IsDiskStalled && !m.Report.LosesLargePackets
}

// isCompleteOn reports whether m can supply every write to set that it has acknowledged.
func (set *replicaSet) isCompleteOn(m *member) bool {
	if !m.isDependable() || !set.isServedBy(m) {
		return false
	} else if set.shard != nil {
		return len(set.getLackingRanges(m)) == 0
	}
	return set.isVerifiedOn(m) && !slices.Contains(m.Report.IncompleteGroups, set.id)
}

// countToleratedFailures returns Assessment.ToleratedFailures. A node that is up and in doubt lowers it
// to no less than 0, since a negative number states that something is unavailable.
func (p *planner) countToleratedFailures() int {
	countHostsOf := func(members []*member, isCounted func(*member) bool) domainSizes {
		return countByDomain(filterItems(members, isCounted), getHost)
	}
	tolerance := countHostsOf(p.members, (*member).isUp).getTolerance(len(p.members)/2 + 1)
	applyLimit := func(limitIfAllUp, certainLimit int) { tolerance = min(tolerance, limitIfAllUp, max(0, certainLimit)) }

	voters, voterQuorum := p.getMembers(p.RaftVoters), len(p.RaftVoters)/2+1
	canVote := func(m *member) bool { return m.isDependable() && !m.IsVoterBehind }
	applyLimit(countHostsOf(voters, (*member).isUp).getTolerance(voterQuorum), countHostsOf(voters, canVote).getTolerance(voterQuorum))

	f := min(p.next.FaultTolerance, p.targetTolerance)
	mayStore := func(m *member) bool {
		return m.IsUp && (m.IsStorage || m.DeclaredRole == "" || m.DeclaredRole == RoleStorage)
	}
	canStore := func(m *member) bool { return m.IsStorage && !m.IsDraining && m.isDependable() && !m.isFull }
	applyLimit(p.capacity.getWriteTolerance(f, countHostsOf(p.members, mayStore)), p.capacity.getWriteTolerance(f, countHostsOf(p.members, canStore)))

	for _, set := range slices.Concat(p.shards, p.groups) {
		applyLimit(set.getMargin(set.members), (set.countHolderHosts(set.isCompleteOn)-1)*convertBool(len(set.pendingHandoffs) == 0))
	}
	for _, set := range p.listCodedSets() {
		applyLimit(set.countToleratedHosts((*member).isUp), set.countToleratedHosts(set.isCompleteOn))
	}
	return tolerance
}

// countJournalHosts returns the lowest positive number of hosts that have the whole journal of a key that
// another replica is still copying, or maxCount if that is lower.
func (p *planner) countJournalHosts(maxCount int) int {
	if maxCount <= 1 {
		return maxCount
	}
	members := filterItems(p.members, (*member).isDependable)
	copiedRanges := p.findScarceJournalRanges(members, maxCount)
	if len(copiedRanges) == 0 {
		return maxCount
	}
	// A former replica keeps a journal until it is copied, so every member counts.
	rangesByHost := map[int]keyspace.RangeSet{}
	for _, m := range members {
		rangesByHost[m.host] = rangesByHost[m.host].Union(keyspace.RangeSet(filterItems(m.HeldRanges, copiedRanges.Overlaps)).Intersect(copiedRanges).Subtract(m.getJournalGaps()))
	}
	var counter keyspace.CoverageCounter
	for _, ranges := range rangesByHost {
		counter.AddRanges(ranges, maxCount)
	}
	for hostCount := 1; hostCount < maxCount; hostCount++ {
		if len(counter.GetRanges(hostCount).Subtract(counter.GetRanges(hostCount+1))) > 0 {
			return hostCount
		}
	}
	return maxCount
}

// findScarceJournalRanges returns the journal gaps of members, without those that replicas on hostCount hosts can fill.
func (p *planner) findScarceJournalRanges(members []*member, hostCount int) keyspace.RangeSet {
	var ranges []keyspace.Range
	for _, m := range members {
		for _, part := range p.stripes.SplitByShard(m.getJournalGaps()) {
			sources := filterItems(p.getMembers(part.Shard.Replicas), func(source *member) bool {
				return source.isDependable() && source.holdsShard(part.Shard.Id, p.stripes.GetShardRanges(part.Shard.Id)) &&
					!slices.ContainsFunc(part.Ranges, source.getJournalGaps().Overlaps)
			})
			if countHosts(sources) < hostCount {
				ranges = append(ranges, part.Ranges...)
			}
		}
	}
	return keyspace.NewRangeSet(ranges...)
}

// assessTolerance sets the fault tolerances of a, and explains them where they are below the expected ones.
// It runs last, since one of its problems applies only if no other one explains the shortfall.
func (p *planner) assessTolerance(a *Assessment) {
	c := p.capacity
	a.FaultTolerance, _ = DescribeTolerance(p.Map)
	a.TargetTolerance, a.ToleratedFailures = c.getReportedTolerance(p.targetTolerance, len(p.members)), p.countToleratedFailures()
	if hostCount := p.countJournalHosts(a.ToleratedFailures + 1); hostCount <= a.ToleratedFailures {
		a.ToleratedFailures = hostCount - 1
		a.addProblem("some of the change journal is on only %d hosts; keep all nodes running until it is copied", hostCount)
	}
	switch {
	case a.FaultTolerance < a.TargetTolerance:
		a.addProblem("the fault tolerance rises from %d to %d once the copies are made; wait for the moves", a.FaultTolerance, a.TargetTolerance)
	case p.Map.FaultTolerance != p.targetTolerance:
		a.addProblem("the number of voters changes from %d to %d; wait for the moves", 2*p.Map.FaultTolerance+1, 2*p.targetTolerance+1)
	case slices.ContainsFunc(p.members, func(m *member) bool { return m.IsVoterBehind || m.IsOutdated && !a.Assignments[m.Id].IsEmpty }):
		// The caller adds the problem.
	case len(a.Problems) == 0 && a.ToleratedFailures < int(a.FaultTolerance):
		upCount, fullCount := countIf(p.members, (*member).isUp), countIf(p.members, func(m *member) bool { return m.isFull })
		if upCount == len(p.members) && fullCount > 0 {
			a.addProblem("%d of %d disks are full; delete objects or add nodes", fullCount, len(p.members))
			break
		}
		a.addProblem("only %d of %d nodes and %d of %d voters are up, and %d disks are full; replace or remove the dead nodes, or add nodes",
			upCount, len(p.members), p.Health.countUp(p.RaftVoters), len(p.RaftVoters), fullCount)
	}
	if stated := p.Map.GetStatedFaultTolerance(); stated > p.targetTolerance {
		a.Notices = append(a.Notices, fmt.Sprintf("too few nodes are available for the stated fault tolerance %d", stated))
	}
	if a.TargetTolerance < p.targetTolerance {
		domainName := "hosts"
		if isSingleHost(p.Map.Nodes) {
			domainName = "nodes"
		}
		a.Notices = append(a.Notices, fmt.Sprintf("the fault tolerance is %d and not %d, because the loss of %d of the %d %s can leave no majority of the nodes or of the voters, "+
			"or no write quorum; add %s, spread the nodes and their roles more evenly, or state a lower one", a.TargetTolerance, p.targetTolerance, a.TargetTolerance+1, len(c.memberHosts), domainName, domainName))
	}
	if len(p.members) > 1 && isSingleHost(p.Map.Nodes) {
		a.Notices = append(a.Notices, fmt.Sprintf("all nodes run on host %q, so the fault tolerance counts nodes, and the loss of that host loses everything", p.members[0].Host))
	}
}
