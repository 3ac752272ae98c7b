package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// maxListedNodes bounds the nodes that get a sentence of their own in an Assessment.
const maxListedNodes = 10

// Assessment says how far the cluster is from full redundancy.
type Assessment struct {
	// ToleratedFailures is how many more hosts may be destroyed without a loss of data or service.
	ToleratedFailures int
	// FaultTolerance and TargetTolerance are as in DescribeTolerance.
	FaultTolerance, TargetTolerance uint32
	// Problems is empty at full redundancy, if every index partition can advance. Notices need an operator, and do not reduce redundancy.
	Problems, Notices []string
	Shards, Groups    SetCounts
	StripeCount       int
	// RemainingChunkBytes estimates what the moves of blob groups have yet to copy.
	RemainingChunkBytes uint64
	Coding              *quirev1.CodingStatus
	// Assignments has an entry for each member.
	Assignments map[topology.NodeID]*Assignment
}

// SetCounts counts the shards, or the blob groups, in each state.
type SetCounts struct {
	// DegradedCount includes UnavailableCount.
	DegradedCount, UnavailableCount, MovingCount int
}

// Assignment counts what a node holds or is copying.
type Assignment struct {
	ShardCount, GroupCount, IndexPartitionCount int
	// IsEmpty means that the node has neither data nor a vote.
	IsEmpty bool
}

// newObserver returns a planner with the sets of input.Map. Its caller must change nothing.
func newObserver(input Input) *planner {
	p := newPlanner(input, input.Map)
	p.createPools()
	p.collectSets(shardSizes{})
	return p
}

// AssessRedundancy compares the map with the members' reports.
func AssessRedundancy(input Input) Assessment {
	p := newObserver(input)
	a, upCount := Assessment{Assignments: p.countAssignments(), StripeCount: len(p.stripes.GetStripes())}, countIf(p.members, (*member).isUp)
	if !p.Health.HasMajority() {
		a.addProblem("only %d of %d nodes are up, so commits are refused and nothing is repaired; start nodes, or replace or remove dead ones", upCount, len(p.members))
	}
	p.assessOtherHistory(&a)
	p.assessNodes(&a)
	if expected := GetDesiredVoters(p.Map); !slices.Equal(expected, p.RaftVoters) {
		a.addProblem("the voters are changing from %v to %v; keep all of them running until that ends", p.RaftVoters, expected)
	}
	a.Shards, a.Groups = p.assessSets(&a, p.shards, "shards"), p.assessSets(&a, p.groups, "blob groups")
	a.RemainingChunkBytes = p.estimateRemainingBytes()
	p.assessCoding(&a)
	p.assessTolerance(&a)
	p.assessIndexes(&a)
	return a
}

func (p *planner) assessOtherHistory(a *Assessment) {
	var addresses []string
	for _, m := range filterItems(p.members, (*member).isUp) {
		addresses = append(addresses, m.Report.GetFencedAddresses()...)
	}
	if slices.Sort(addresses); len(addresses) > 0 {
		a.Problems = append(a.Problems, DescribeOtherHistory(slices.Compact(addresses)))
	}
}

// DescribeOtherHistory returns the problem for a NodeReport.FencedAddresses that is not empty.
func DescribeOtherHistory(addresses []string) string {
	return fmt.Sprintf("%d nodes, such as %v, run another history of this cluster since a `quire cluster recover`, and are refused; "+
		"if this lasts, choose one history, back up all of the other, and take the step that each node of the other has logged. "+
		"Empty no node while the chosen history has unavailable data", len(addresses), addresses[:min(len(addresses), maxListedNodes)])
}

// AddUnreadyVoters records that the voters unreadyIDs, which are up, cannot vote yet.
func (a *Assessment) AddUnreadyVoters(unreadyIDs []topology.NodeID) {
	if len(unreadyIDs) > 0 {
		a.addProblem("voters %v do not answer, or are catching up after a start; check their logs if this lasts", unreadyIDs)
	}
}

// AddDormantVoters records that those of dormantIDs that are up still take part in no quorum.
func (a *Assessment) AddDormantVoters(input Input, dormantIDs []topology.NodeID) {
	if ids := filterItems(dormantIDs, func(id topology.NodeID) bool { return input.Health[id].IsUp }); len(ids) > 0 {
		a.addProblem("voters %v are dormant until a quorum of the others has synced their return; if a stalled disk prevents that, stop its node and run `quire cluster resume`", ids)
	}
}

// AddLaggingVoters records that the voters laggingIDs, which are up, are more than maxLag behind the leader.
func (a *Assessment) AddLaggingVoters(input Input, laggingIDs []topology.NodeID, maxLag time.Duration) {
	if len(laggingIDs) > 0 {
		a.addProblem("voters %v are more than %v behind the leader; check their disks, processors and network", laggingIDs, maxLag)
		currentCount := input.Health.countUp(input.RaftVoters) - len(laggingIDs)
		a.ToleratedFailures = min(a.ToleratedFailures, max(0, currentCount-len(input.RaftVoters)/2-1))
	}
}

// AddOutdatedReports records that the nodes ids may lack data that their reports claim.
func (a *Assessment) AddOutdatedReports(ids []topology.NodeID) {
	if len(ids) > 0 {
		a.addProblem("%d nodes, such as %v, do not answer or have just started; check their logs if this lasts", len(ids), ids[:min(len(ids), maxListedNodes)])
	}
}

func (a *Assessment) addProblem(format string, arguments ...any) {
	a.Problems = append(a.Problems, fmt.Sprintf(format, arguments...))
}

func (p *planner) countAssignments() map[topology.NodeID]*Assignment {
	counts := make([]Assignment, len(p.members)+1)
	for _, set := range slices.Concat(p.shards, p.groups) {
		for _, m := range slices.Concat(set.members, set.joining, subtractItems(set.pendingHandoffs, set.members...)) {
			counts[m.index].ShardCount += convertBool(set.shard != nil)
			counts[m.index].GroupCount += convertBool(set.group != nil)
		}
		for _, id := range slices.Concat(set.group.GetCoding().GetHolders(), set.group.GetCoding().GetSuccessors()) {
			counts[p.getMember(id).index].GroupCount += convertBool(!slices.Contains(set.group.Members, id))
		}
	}
	for _, partition := range p.Map.IndexPartitions {
		counts[p.getMember(partition.Builder).index].IndexPartitionCount++
		for _, predecessor := range partition.Predecessors {
			counts[p.getMember(predecessor.Builder).index].IndexPartitionCount += convertBool(predecessor.Builder != partition.Builder)
		}
	}
	assignments := make(map[topology.NodeID]*Assignment, len(p.members))
	for _, m := range p.members {
		assignment := &counts[m.index]
		// A replica keeps a range until a successor has its journal too. One that is down or stalled releases nothing.
		hasJournal := len(m.HeldRanges) > 0
		if *assignment == (Assignment{}) && (!m.IsUp || m.Report.IsDiskStalled) {
			hasJournal = p.hasAnyOnlyJournal(m)
		}
		assignment.IsEmpty = *assignment == Assignment{} && !m.IsVoter && !hasJournal && !m.hasUncountedData()
		assignments[m.Id] = assignment
	}
	return assignments
}

func (p *planner) assessNodes(a *Assessment) {
	var problems, notices []string
	handoffCounts := map[*member]int{}
	for _, set := range p.groups {
		for _, m := range set.pendingHandoffs {
			handoffCounts[m]++
		}
	}
	for _, m := range p.members {
		name, silence := fmt.Sprintf("node %d at %s", m.Id, m.Address), m.Silence.Round(time.Second)
		switch isEmpty := a.Assignments[m.Id].IsEmpty; {
		case isEmpty && (m.isFailed || m.IsDraining):
			notices = append(notices, fmt.Sprintf("%s is down or drained, and holds nothing; `quire cluster remove %d` ends its membership", name, m.Id))
		case p.hasUnreadableOnlyCopy(m):
			problems = append(problems, fmt.Sprintf("%s cannot read objects that the other replicas lack, so no repair can finish, and the log and the bundles grow without a limit; "+
				"check its disk and its log, and restart it once its files are readable. If the damage is permanent, restore a backup into a new cluster, "+
				"or give up those objects: stop it and run `quire cluster remove --accept-data-loss %d`", name, m.Id))
		case m.IsUp && m.hasUnreadableData():
			problems = append(problems, fmt.Sprintf("%s has %d chunks or bundles and %d blob files that are damaged or unreadable, and finds no other copy; "+
				"check its disk and its log, and start the nodes that are down", name, m.Report.UnreadableItemCount, m.Report.UnindexedSegmentCount))
		case handoffCounts[m] > 0 && m.IsUp:
			problems = append(problems, fmt.Sprintf("%s is handing off the data of %d blob groups; keep it running until that ends", name, handoffCounts[m]))
		case handoffCounts[m] > 0:
			problems = append(problems, fmt.Sprintf("%s has not reported for %v, and may have the only copy of data in %d blob groups, which were repaired from restarted nodes; "+
				"start it, wait a few minutes for a check of that data, or run `quire cluster remove --accept-data-loss %d` if its disk is gone", name, silence, handoffCounts[m], m.Id))
		case m.IsUndialable:
			problems = append(problems, name+" sends heartbeats, but the leader's calls do not reach it, so it counts as down; check its port and the network, or stop it")
		case !m.IsUp && len(problems) >= maxListedNodes:
			problems = append(problems, name) // It is only counted.
		case !m.IsUp:
			problems = append(problems, fmt.Sprintf("%s has not reported for %v; %s", name, silence, p.describeRepair(m, a.Assignments[m.Id])))
		case m.Report.LosesLargePackets:
			problems = append(problems, name+" exchanges small messages with its peers, but large ones are lost; check the MTU of its network, or stop it")
		case m.Report.IsDiskStalled:
			problems = append(problems, name+" has a stalled disk, and syncs nothing; check the device and its free space, or stop the node so that it is repaired")
		case m.Report.IsReplicaStuck:
			problems = append(problems, name+" cannot fetch the next commits of its shards; check its log, and start the nodes that are down")
		case len(m.Report.LackingRanges) > 0:
			problems = append(problems, name+" lacks objects that another replica had; keep the other nodes running until it is repaired or replaced")
		case len(m.Report.IncompleteGroups) > 0:
			problems = append(problems, fmt.Sprintf("%s is checking or copying the data of %d blob groups; keep it running until that ends", name, len(m.Report.IncompleteGroups)))
		case len(m.Report.UnverifiedGroups) > 0:
			problems = append(problems, fmt.Sprintf("%s has yet to compare %d blob groups with members that do not answer; start those members", name, len(m.Report.UnverifiedGroups)))
		}
		for _, problem := range m.Report.GetRewindProblems() {
			problems = append(problems, name+" "+problem)
		}
		for _, path := range m.Report.GetDroppedHistoryPaths() {
			notices = append(notices, fmt.Sprintf("%s keeps a history that it gave up in the data directory %s; back up its commits if they are needed, and then delete it", name, path))
		}
		if evidence := m.SlowEvidence; m.IsUp && evidence != nil {
			notices = append(notices, fmt.Sprintf("%s is slow, so traffic avoids it: %s; %s, or run `quire cluster drain %d`", name, evidence.DescribeReason(), evidence.DescribeNextStep(), m.Id))
		}
		if seeds := m.Report.GetUnknownSeeds(); m.IsUp && len(seeds) > 0 {
			notices = append(notices, fmt.Sprintf("%s has %v in --join, which never were members and do not answer, so it may wait for them after a restart without a leader; "+
				"start those nodes, or remove them from that flag", name, seeds))
		}
		if m.isFull && len(p.members) > 1 && p.isSeedlessSoleVoter(m) {
			notices = append(notices, name+" is the only voter, and hands over its vote only once it has restarted with another member in --join")
		}
		if m.IsUp && m.isFull {
			notices = append(notices, fmt.Sprintf("%s has only %d bytes of free disk space, and receives no further shards or blob groups", name, m.Report.DiskFreeBytes))
		}
	}
	a.Problems, a.Notices = append(a.Problems, truncateSentences(problems)...), append(a.Notices, truncateSentences(notices)...)
}

// hasUnreadableOnlyCopy reports whether m cannot read a range in which all other replicas lack keys. Such a range holds the feed floor.
func (p *planner) hasUnreadableOnlyCopy(m *member) bool {
	unreadable := topology.DecodeRangeSet(m.Report.GetUnreadableRanges()).Subtract(m.HeldRanges)
	return len(unreadable) > 0 && slices.ContainsFunc(p.shards, func(set *replicaSet) bool {
		required := set.ranges.Intersect(unreadable)
		for _, other := range subtractItems(set.members, m) {
			required = required.Intersect(set.getLackingRanges(other))
		}
		return len(required) > 0 && len(set.members) > 1 && slices.Contains(set.members, m)
	})
}

// describeRepair says what follows for m, which is down, and what an operator can do.
func (p *planner) describeRepair(m *member, assignment *Assignment) string {
	switch {
	case !p.Health.HasMajority():
		return "start it, or replace it if its disk is gone"
	case !p.hasRepairTarget(m, assignment):
		return "no other node can take its copies or its vote, so start it or add a node"
	case m.isFailed:
		return "its roles and data move to other nodes; start it, or remove it after the repair"
	}
	return fmt.Sprintf("start it, or repair starts in %v", p.repairDelay-m.Silence.Round(time.Second))
}

// hasRepairTarget reports whether another node can take some data of m, or its vote if it has no data.
func (p *planner) hasRepairTarget(m *member, assignment *Assignment) bool {
	if assignment.ShardCount+assignment.GroupCount == 0 {
		return !m.IsVoter || m.IsLeavingVoter || p.findBestVoter(subtractItems(p.getMembers(p.RaftVoters), m), p.targetTolerance) != nil
	}
	hasTarget := func(set *replicaSet) bool {
		if !slices.Contains(set.members, m) {
			return slices.Contains(set.joining, m)
		}
		target, _ := set.chooseTarget(subtractItems(set.members, m))
		return target != nil
	}
	return slices.ContainsFunc(p.shards, hasTarget) || slices.ContainsFunc(p.groups, hasTarget)
}

func truncateSentences(sentences []string) []string {
	if len(sentences) <= maxListedNodes {
		return sentences
	}
	return append(sentences[:maxListedNodes], fmt.Sprintf("and %d more nodes", len(sentences)-maxListedNodes))
}

func (p *planner) assessSets(a *Assessment, sets []*replicaSet, noun string) (counts SetCounts) {
	repairingCount, misplacedCount, firstUnavailable := 0, 0, ""
	for _, set := range sets {
		margin := set.getMargin(set.members)
		isDegraded := margin < 0 || !p.isAtTarget(set)
		misplacedCount += convertBool(isDegraded && margin >= 0 && p.hasAllCopies(set))
		counts.MovingCount += convertBool(set.isMoving())
		counts.DegradedCount += convertBool(isDegraded)
		repairingCount += convertBool(isDegraded && (set.isMoving() || margin >= 0 && set.isReseeding()))
		if counts.UnavailableCount += convertBool(margin < 0); margin < 0 && firstUnavailable == "" {
			firstUnavailable = set.describeUnavailability()
		}
	}
	if counts.UnavailableCount > 0 {
		a.addProblem("%d of %d %s have data that no running node can supply, such as %s", counts.UnavailableCount, len(sets), noun, firstUnavailable)
	}
	switch {
	case misplacedCount > 0 && misplacedCount == counts.DegradedCount:
		a.addProblem("%d of %d %s have copies that share a host or a zone, or are all on voters, and %d are being moved; wait for the moves, or add nodes elsewhere", misplacedCount, len(sets), noun, repairingCount)
	case repairingCount > 0:
		a.addProblem("%d of %d %s lack a copy, and %d are being repaired; wait for the repair", counts.DegradedCount, len(sets), noun, repairingCount)
	case counts.DegradedCount > 0:
		a.addProblem("%d of %d %s lack a copy, and none is being repaired; start the nodes that are down, or add nodes", counts.DegradedCount, len(sets), noun)
	}
	return counts
}
