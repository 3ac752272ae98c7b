package placement

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

const (
	// startupTimeout is how long a member without any report is expected to send one.
	startupTimeout = 3 * time.Second
	// abortDelay is the silence after which a move or a new voter that depends on a node is given up.
	abortDelay = 10 * time.Second
)

// Input is what the leader knows in one pass.
type Input struct {
	Map        *topologypb.ClusterMap
	Watermarks *topologypb.Watermarks
	Health     Health
	// RaftVoters and RaftLearners are the committed Raft configuration.
	RaftVoters, RaftLearners []topology.NodeID
	LeaderID                 topology.NodeID
	// LeaderSeeds are the advertised addresses of the nodes in the leader's --join.
	LeaderSeeds []string
	// TokenKeys has the fingerprint of each cluster key that has a valid token.
	TokenKeys []uint64

	// indexed is set by a CoverageCache.
	indexed *topology.Map
}

// member is a node as the planner sees it. A retired id is a failed member without an address.
type member struct {
	*topologypb.Node
	NodeHealth
	// index is the position in the loads of a pool. host and zone are interned names.
	index, host, zone int
	// isFailed means that the node is retired, or has been down for the repair delay.
	isFailed bool
	// isStarting means that the node has had no time to report yet.
	isStarting bool
	// isFull means that the node has only reserved disk space, and receives no data except through chooseFullTarget.
	isFull bool
	// journalGaps belongs to getJournalGaps.
	journalGaps keyspace.RangeSet
}

// isResponsive reports whether the member is up, or has been silent for less than abortDelay.
func (m *member) isResponsive() bool { return !m.isFailed && m.Silence < abortDelay }

func (m *member) isUp() bool { return m.IsUp }

func (m *member) acceptsData() bool { return m.canStoreData() && !m.HasExited }

func (m *member) canStoreData() bool { return !m.isFull && m.isDiskWritable() }

func (m *member) isDiskWritable() bool {
	return !m.Report.GetIsDiskStalled() && !m.Report.GetIsStopping()
}

// isMember is false for a retired id.
func (m *member) isMember() bool { return m.Address != "" }

// planner modifies next, a copy of the current map.
type planner struct {
	Input
	next *topologypb.ClusterMap
	// members has the nodes of next, and membersByID has the retired ids too.
	members     []*member
	membersByID map[topology.NodeID]*member
	zoneIndexes map[string]int
	// zoneSizes counts the members by member.zone.
	zoneSizes map[int]int
	// targetTolerance is the fault tolerance that the roles and copies are placed for.
	targetTolerance uint32
	capacity        capacity
	// Each write is on requiredHostCount hosts at the map's fault tolerance, and on targetHostCount at targetTolerance.
	requiredHostCount, targetHostCount int
	// storageCount counts the storage nodes, and includes the failed ones.
	storageCount int
	// isShortOfSpace means that a running storage node has less than twice its reserve.
	isShortOfSpace bool
	// isLogShortOfSpace means that a running voter or commit gateway has less than minLogReserveFactor times its reserve.
	isLogShortOfSpace bool
	repairDelay       time.Duration
	// affectedHolderCount counts the members of sets that are down or catching up.
	affectedHolderCount int

	// stripes answers for the stripes of next, and for nothing else.
	stripes *topology.Map

	// stripePool has the transient shards. It shares the loads of shardPool, and has its own limits on moves.
	shardPool, stripePool, chunkPool, sealedPool, bundlePool *pool
	shards, groups                                           []*replicaSet
	// writableCount counts the groups that accept chunks now, and movingGroupCount those in a move, including movingBundleGroupCount.
	writableCount, movingGroupCount, movingBundleGroupCount int
}

// PlanNextMap returns the map that follows input.Map, or input.Map itself if nothing should change.
func PlanNextMap(input Input) *topologypb.ClusterMap {
	if !input.Health.HasMajority() || input.Health.hasUndecidedMember() {
		return input.Map
	}
	next := topology.CloneMap(input.Map)
	inferHosts(next, input.Health)
	p := newPlanner(input, next)
	p.next.Epoch++
	p.next.FaultTolerance = min(p.next.FaultTolerance, p.targetTolerance)
	if len(next.StripeSegments) == 0 {
		p.setStripes(topology.DecodeStripes(next))
	}
	p.recordUnreadableData()
	p.recordActiveKey()
	p.assignRoles()
	p.createPools()
	p.finishMoves()
	p.finishHandoffs()
	p.adoptSurplusHolders()
	sizes := p.estimateShards()
	p.shardPool.shares = p.computeShardShares(sizes.totalBytes)
	p.stripePool.shares = p.shardPool.shares
	p.updateStripeLimit(sizes.totalBytes)
	p.mergeArrivedShards(sizes)
	p.splitShards(sizes)
	p.collectSets(sizes)
	p.countAffectedHolders()
	p.addWritableGroups()
	p.repairSets()
	p.dissolveSurplusShards(sizes)
	p.planStripes(sizes)
	p.balanceSets(p.shardPool, p.shards)
	p.balanceBytes()
	p.balanceSets(p.chunkPool, p.groups)
	if p.sealedPool != p.chunkPool {
		p.balanceSets(p.sealedPool, p.groups)
	}
	p.balanceSets(p.bundlePool, p.groups)
	if p.movingGroupCount == 0 && p.isEveryMemberUpOrFailed() {
		p.addMissingGroups()
		p.addGroupsForBytes()
	}
	p.retireGroups()
	p.planCoding()
	p.planIndexPartitions()
	if p.isTargetProvided() {
		p.next.FaultTolerance = p.targetTolerance
	}
	p.updateHostTolerance()

	p.next.Epoch--
	if topology.AreMapsEqual(input.Map, p.next) {
		return input.Map
	}
	p.next.Epoch++
	return p.next
}

func newPlanner(input Input, next *topologypb.ClusterMap) *planner {
	p := &planner{Input: input, next: next, membersByID: make(map[topology.NodeID]*member, len(next.Nodes)), zoneIndexes: map[string]int{}, zoneSizes: map[int]int{}}
	p.stripes = input.indexed.IndexSuccessor(next)
	hostIndexes := map[string]int{}
	internName := func(indexes map[string]int, name string) int {
		indexes[name] = cmp.Or(indexes[name], len(indexes)+1)
		return indexes[name]
	}
	p.repairDelay = time.Duration(getSettings(next).RepairDelayMs) * time.Millisecond
	for index, node := range next.Nodes {
		health := input.Health[node.Id]
		usage := vfs.DiskUsage{AvailBytes: health.Report.GetDiskFreeBytes(), TotalBytes: health.Report.GetDiskTotalBytes()}
		m := &member{
			Node: node, NodeHealth: health, index: index, host: internName(hostIndexes, node.Host), zone: internName(p.zoneIndexes, node.Zone),
			isFailed:   !health.IsUp && health.Silence >= p.repairDelay,
			isStarting: health.Report == nil && health.Silence < min(startupTimeout, p.repairDelay),
			isFull:     disk.GetSpaceLevel(usage) != disk.SpaceAvailable,
		}
		p.members, p.membersByID[node.Id] = append(p.members, m), m
		p.zoneSizes[m.zone]++
		p.isShortOfSpace = p.isShortOfSpace || m.IsUp && m.IsStorage && usage.AvailBytes < 2*disk.GetReservedBytes(usage)
		p.isLogShortOfSpace = p.isLogShortOfSpace || m.IsUp && (m.IsVoter || m.IsCommitGateway) && usage.AvailBytes < minLogReserveFactor*disk.GetReservedBytes(usage)
	}
	if isSingleHost(next.Nodes) {
		for _, m := range p.members {
			m.host = m.index + 1
		}
	}
	p.capacity = countCapacity(next.Nodes, next.StatedFaultTolerance)
	p.targetTolerance = p.computeTargetTolerance()
	p.targetHostCount = p.capacity.getWriteHostCount(p.targetTolerance)
	p.requiredHostCount = min(p.capacity.getWriteHostCount(min(next.FaultTolerance, p.targetTolerance)), p.targetHostCount)
	return p
}

// getMember returns the member with the given id, which may be retired.
func (p *planner) getMember(id topology.NodeID) *member {
	m := p.membersByID[id]
	if m == nil {
		// All retired ids share one index, above those of the nodes.
		m = &member{Node: &topologypb.Node{Id: id}, index: len(p.members), host: -int(id), zone: -int(id), isFailed: true}
		p.membersByID[id] = m
	}
	return m
}

func (p *planner) getMembers(ids []topology.NodeID) []*member {
	if len(ids) == 0 {
		return nil
	}
	members := make([]*member, len(ids))
	for index, id := range ids {
		members[index] = p.getMember(id)
	}
	return members
}

func (p *planner) isEveryMemberUpOrFailed() bool {
	return isEvery(p.members, func(m *member) bool { return m.IsUp || m.isFailed })
}

// isTargetProvided reports whether the voters and all copies provide targetTolerance.
func (p *planner) isTargetProvided() bool {
	if p.next.FaultTolerance == p.targetTolerance {
		return true
	}
	return countIf(p.getMembers(p.RaftVoters), (*member).isUp) > 2*int(p.targetTolerance) &&
		isEvery(p.shards, p.isAtTarget) && isEvery(p.groups, p.isAtTarget) &&
		isEvery(p.listCodedSets(), func(set *codedSet) bool { return set.countToleratedHosts(set.isCompleteOn) >= int(p.targetTolerance) })
}
