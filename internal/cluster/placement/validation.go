package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// Overrides holds the consequences of a removal that the operator has accepted. Neither field implies the other.
type Overrides struct {
	// AcceptsLowerTolerance skips the checks of the fault tolerance and of the node majority, and a voter's handover.
	AcceptsLowerTolerance bool
	// AcceptsDataLoss discards the data and the change journal that only the removed node may have.
	AcceptsDataLoss bool
}

// ValidateChange returns an error unless next may follow input.Map. Every map passes it before it is
// proposed, whether it comes from the planner, a joining node or an operator.
func ValidateChange(input Input, next *topologypb.ClusterMap, overrides Overrides) error {
	// lostIDs are the nodes whose data is given up.
	var lostIDs []topology.NodeID
	for _, node := range ListRetiredNodes(input.Map, next) {
		isReplaced := slices.ContainsFunc(next.Nodes, func(other *topologypb.Node) bool { return other.Address == node.Address })
		if isReplaced && input.Health[node.Id].IsUp {
			return errcode.New(errcode.Unavailable, "node %d at %s is still sending heartbeats", node.Id, node.Address)
		}
		if err := validateQuorum(input, next); err != nil {
			return err
		}
		if isReplaced && !overrides.AcceptsDataLoss {
			if err := validateReplacement(input, node); err != nil {
				return err
			}
		}
		if isReplaced || overrides.AcceptsDataLoss {
			lostIDs = append(lostIDs, node.Id)
		} else if err := validateRetirement(input, node.Id); err != nil {
			return err
		}
		if err := validateNodeMajority(input, node.Id); err != nil && !isReplaced && !overrides.AcceptsLowerTolerance {
			return err
		}
	}
	current := input.indexed.IndexSuccessor(input.Map)
	if err := validateCopies(current, current.IndexSuccessor(next), lostIDs); err != nil || overrides.AcceptsLowerTolerance {
		return err
	}
	return cmp.Or(validateTolerance(input.Map, next), validateSeeds(input, next), validateFormerVoterSeeds(input, next), validateUnusedSeeds(input, next))
}

// validateSeeds lets a sole voter get further voters only if one of its seeds is another member. On an image
// of its present disk it would otherwise wait for nobody, and lead a second cluster.
func validateSeeds(input Input, next *topologypb.ClusterMap) error {
	if len(input.RaftVoters) > 1 || !isGrowthBeyondOneVoter(input.Map, next) || hasMemberSeed(input, next, input.LeaderID) {
		return nil
	}
	other := listSeedCandidates(next, input.LeaderID)[0]
	return errcode.New(errcode.InvalidArgument, "the cluster cannot get further voters, because node %d, its only one, has no other member in --join that is not draining, and would "+
		"lead a second cluster if it ever started on a copy of its present disk; restart it with --join %s, and keep that flag", input.LeaderID, other.Address)
}

// validateFormerVoterSeeds is validateSeeds for a node that gave up the only vote in order to leave, and now stays.
func validateFormerVoterSeeds(input Input, next *topologypb.ClusterMap) error {
	for _, node := range next.Nodes {
		if !node.NeedsSeed || node.IsDraining || hasMemberSeed(input, next, node.Id) {
			continue
		}
		wasDraining := topology.NewMap(input.Map).FindNode(node.Id).GetIsDraining()
		if others := listSeedCandidates(next, node.Id); len(others) > 0 && (wasDraining || isGrowthBeyondOneVoter(input.Map, next)) {
			return errcode.New(errcode.InvalidArgument, "node %d was the only voter, has no other member in --join that is not draining, and would lead a second cluster "+
				"if it ever started on an earlier copy of its disk; first remove it, or restart it with --join %s and keep that flag", node.Id, others[0].Address)
		}
	}
	return nil
}

// validateUnusedSeeds lets the fault tolerance rise only if every member runs that preceded one at an unused seed. A member
// that misses the growth could otherwise form a cluster with a tolerated number of old images, which do not wait for that seed.
func validateUnusedSeeds(input Input, next *topologypb.ClusterMap) error {
	if GetTargetTolerance(input.Map) == 0 || GetTargetTolerance(next) <= GetTargetTolerance(input.Map) {
		return nil
	}
	downIndex := slices.IndexFunc(next.Nodes, func(node *topologypb.Node) bool { return hasNode(input.Map, node.Id) && !input.Health[node.Id].IsUp })
	if downIndex < 0 {
		return nil
	}
	for _, node := range next.Nodes[downIndex+1:] {
		for _, health := range input.Health {
			if slices.Contains(health.Report.GetUnusedSeeds(), node.Address) {
				return errcode.New(errcode.InvalidArgument, "the fault tolerance cannot rise while node %d is down, because %s was in --join before it joined, "+
					"so old disk images would not wait for it; start or remove node %[1]d first", next.Nodes[downIndex].Id, node.Address)
			}
		}
	}
	return nil
}

func isGrowthBeyondOneVoter(current, next *topologypb.ClusterMap) bool {
	return GetTargetTolerance(current) == 0 && GetTargetTolerance(next) > 0
}

// listSeedCandidates returns the members other than id that are not draining.
func listSeedCandidates(clusterMap *topologypb.ClusterMap, id topology.NodeID) []*topologypb.Node {
	return filterItems(clusterMap.Nodes, func(node *topologypb.Node) bool { return node.Id != id && !node.IsDraining })
}

// hasMemberSeed reports whether a seed of the node id, which leads or has NeedsSeed, is one of listSeedCandidates.
func hasMemberSeed(input Input, clusterMap *topologypb.ClusterMap, id topology.NodeID) bool {
	seeds := input.Health[id].Report.GetSeeds()
	if id == input.LeaderID {
		seeds = input.LeaderSeeds
	}
	return slices.ContainsFunc(listSeedCandidates(clusterMap, id), func(node *topologypb.Node) bool { return slices.Contains(seeds, node.Address) })
}

// ListRetiredNodes returns the members of current that next lacks.
func ListRetiredNodes(current, next *topologypb.ClusterMap) []*topologypb.Node {
	return filterItems(current.Nodes, func(node *topologypb.Node) bool { return !hasNode(next, node.Id) })
}

// ListRetiredVoters returns those of raftVoters that are no members of clusterMap.
func ListRetiredVoters(clusterMap *topologypb.ClusterMap, raftVoters []topology.NodeID) []topology.NodeID {
	return filterItems(raftVoters, func(id topology.NodeID) bool { return !hasNode(clusterMap, id) })
}

func hasNode(clusterMap *topologypb.ClusterMap, id topology.NodeID) bool {
	_, isFound := slices.BinarySearchFunc(clusterMap.Nodes, id, func(node *topologypb.Node, id topology.NodeID) int { return cmp.Compare(node.Id, id) })
	return isFound
}

// validateQuorum requires that the members of next can elect a leader.
func validateQuorum(input Input, next *topologypb.ClusterMap) error {
	if c := countCapacity(next.Nodes, nil); c.voterCount == 0 || c.storageCount == 0 {
		return errcode.New(errcode.InvalidArgument, "no node that can vote, or none that can store data, would remain")
	}
	upCount := input.Health.countUp(subtractItems(input.RaftVoters, ListRetiredVoters(next, input.RaftVoters)...))
	if 2*upCount <= len(input.RaftVoters) || len(GetDesiredVoters(next)) == 0 {
		return errcode.New(errcode.InvalidArgument, "the other voters that are up (%d of %d) are not a quorum; start the voters that are down, or drain the node first",
			upCount, len(input.RaftVoters))
	}
	return nil
}

// validateRetirement requires that the running nodes have all data without the node id.
func validateRetirement(input Input, id topology.NodeID) error {
	p := newObserver(input)
	retired := p.getMember(id)
	isLost := func(set *replicaSet) bool { return set.mayHaveOnlyCopy(retired) }
	if shardCount, groupCount := countIf(p.shards, isLost), countIf(p.groups, isLost); shardCount+groupCount > 0 {
		return errcode.New(errcode.InvalidArgument, "data would be lost, because the other nodes that are up may lack data of %d shards and %d blob groups; "+
			"start the nodes that are down and drain this one, or pass --accept-data-loss if its disk is gone", shardCount, groupCount)
	}
	if groupCount := countIf(p.listCodedSets(), func(set *codedSet) bool { return set.dependsOn(retired, set.isCompleteOn) }); groupCount > 0 {
		return errcode.New(errcode.InvalidArgument, "data would be lost, because the other nodes that are up may have too few fragments of %d blob groups; "+
			"start the nodes that are down and drain this one, or pass --accept-data-loss if its disk is gone", groupCount)
	}
	if shardCount := countIf(p.shards, func(set *replicaSet) bool { return set.hasOnlyCompleteCopy(retired) }); shardCount > 0 {
		return errcode.New(errcode.InvalidArgument, "data would be lost, because the other replicas of %d shards lack keys that node %d may have; "+
			"start it and repair them as the status says, or pass --accept-data-loss if its disk is gone", shardCount, id)
	}
	if retired.hasUncountedData() {
		return errcode.New(errcode.InvalidArgument, "data would be lost, because node %d has chunks, bundles or blob files that are unreadable and have no known "+
			"other copy; make its disk readable and drain it, or pass --accept-data-loss to give that data up", id)
	}
	if shardCount := countIf(p.shards, func(set *replicaSet) bool { return set.hasOnlyJournal(retired) }); shardCount > 0 {
		return errcode.New(errcode.Unavailable, "other nodes are still copying its change journal of %d shards; run `quire cluster drain %d --wait` first", shardCount, id)
	}
	return nil
}

// validateReplacement requires that the running nodes have all data without replaced, at whose address an empty directory
// joins. That directory is no evidence that the disk is gone: its volume may not be mounted. Unlike validateRetirement,
// it counts members that have not verified their copies since a start, because they may need the new node to do so.
func validateReplacement(input Input, replaced *topologypb.Node) error {
	p := newObserver(input)
	m := p.getMember(replaced.Id)
	isNeeded := func(set *replicaSet) bool {
		return set.dependsOn(m, subtractItems(set.members, m)) || set.shard != nil && (set.hasOnlyJournal(m) || set.hasOnlyCompleteCopy(m))
	}
	hasNeededFragments := slices.ContainsFunc(p.listCodedSets(), func(set *codedSet) bool { return set.dependsOn(m, (*member).isUp) })
	if !m.hasUncountedData() && !hasNeededFragments && !slices.ContainsFunc(slices.Concat(p.shards, p.groups), isNeeded) {
		return nil
	}
	return errcode.New(errcode.InvalidArgument, "the data directory is empty, but node %d at %s may have data that no running node has; start it on its own disk, "+
		"start the nodes that are down, or run `quire cluster remove --accept-data-loss %[1]d` if its disk is gone, with --force if that lowers the fault tolerance", replaced.Id, replaced.Address)
}

// validateNodeMajority requires that the running nodes keep their majority without the node id.
func validateNodeMajority(input Input, id topology.NodeID) error {
	others := maps.Clone(input.Health)
	if delete(others, id); input.Health.HasMajority() && !others.HasMajority() {
		return errcode.New(errcode.InvalidArgument, "no majority of the other %d nodes is up, so commits would stop; start or remove the nodes that are down first", len(others))
	}
	return nil
}

// validateCopies requires that each shard and blob group whose data is on members of current keeps it on
// members of next. The copies on lostIDs count in neither map.
func validateCopies(current, next *topology.Map, lostIDs []topology.NodeID) error {
	countRetired := func(clusterMap *topology.Map, ids []topology.NodeID) int {
		return countIf(ids, func(id topology.NodeID) bool { return clusterMap.FindNode(id) == nil || slices.Contains(lostIDs, id) })
	}
	if len(next.GetStripes()) == 0 && len(next.Shards) > 0 {
		return errcode.New(errcode.InvalidArgument, "the stripes do not cover the key space")
	}
	for shard, ranges := range next.ListShardRanges() {
		if shard == nil {
			return errcode.New(errcode.InvalidArgument, "stripe %v has no shard", ranges[0])
		}
		if countRetired(next, shard.Replicas) < len(shard.Replicas) {
			continue
		}
		for _, part := range current.SplitByShard(ranges) {
			if countRetired(current, part.Shard.Replicas) < len(part.Shard.Replicas) {
				return errcode.New(errcode.InvalidArgument, "data would be lost, because the replicas %v of shard %d are retired", shard.Replicas, shard.Id)
			}
		}
	}
	hasRetiredQuorum := func(clusterMap *topology.Map, group *topologypb.BlobGroup) bool {
		return topology.HasWriteQuorum(group, func(id topology.NodeID) bool { return clusterMap.FindNode(id) == nil || slices.Contains(lostIDs, id) })
	}
	for _, group := range next.BlobGroups {
		previous := current.FindBlobGroup(group.Id)
		if hasRetiredQuorum(next, group) && !hasRetiredQuorum(current, previous) {
			return errcode.New(errcode.InvalidArgument, "data would be lost, because a write quorum of the members %v of blob group %d is retired", group.Members, group.Id)
		}
	}
	return nil
}

// validateTolerance lets the fault tolerance fall only with a change of the stated one.
func validateTolerance(current, next *topologypb.ClusterMap) error {
	// A corrected host lowers only the reported fault tolerance, so both sides use the hosts of next.
	before, after := countCapacity(copyWithHosts(current.Nodes, next.Nodes), next.StatedFaultTolerance), countCapacity(next.Nodes, next.StatedFaultTolerance)
	previousF := min(current.FaultTolerance, before.getTolerance())
	nextF := min(previousF, after.getTolerance())
	// A join takes no node away. Hosts could not be added or filled one node at a time if it were refused.
	if after.nodeCount > before.nodeCount {
		return nil
	}
	// Hosts may be uneven until the other draining nodes have been removed too.
	remaining := filterItems(next.Nodes, func(node *topologypb.Node) bool { return !node.IsDraining })
	reported := max(after.getReportedTolerance(nextF, len(next.Nodes)), countCapacity(remaining, next.StatedFaultTolerance).getReportedTolerance(nextF, len(remaining)))
	for _, pair := range [][2]int{
		{before.getServiceTolerance(previousF), after.getServiceTolerance(nextF)},
		{before.getHostTolerance(previousF), after.getHostTolerance(nextF)},
	} {
		if pair[1] < pair[0] {
			return errcode.New(errcode.InvalidArgument, "fault tolerance %d would fall to %d; add a node first, run `quire cluster configure --fault-tolerance %d`, "+
				"or pass --force to `quire cluster remove`", pair[0], pair[1], pair[1])
		}
	}
	if previous := before.getReportedTolerance(previousF, len(current.Nodes)); reported < previous && len(next.Nodes) < len(current.Nodes) {
		return errcode.New(errcode.InvalidArgument, "fault tolerance %d would fall to %d, because too few hosts would have half of the nodes; first drain nodes "+
			"of the larger hosts too, or run `quire cluster configure --fault-tolerance %d`", previous, reported, reported)
	}
	if previousF > 0 && nextF == 0 {
		return errcode.New(errcode.InvalidArgument, "only one voter would remain; add a node first, or run `quire cluster configure --fault-tolerance 0`")
	}
	return nil
}
