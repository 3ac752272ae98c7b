package placement

import (
	"maps"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// The functions in this file are an operator's changes. Each returns the next map, or the current one
// if the change is in effect already. None needs a majority of the members. ValidateChange decides whether a result is safe.

// maxRetiredAddressCount bounds ClusterMap.RetiredAddresses.
const maxRetiredAddressCount = 256

// FindNodeByDisk returns the member that owns the data directory with the given id, or nil.
func FindNodeByDisk(clusterMap *topologypb.ClusterMap, diskID string) *topologypb.Node {
	for _, node := range clusterMap.GetNodes() {
		if node.DiskId == diskID {
			return node
		}
	}
	return nil
}

func beginNextMap(current *topologypb.ClusterMap) *topologypb.ClusterMap {
	next := current.CloneVT()
	next.Epoch++
	return next
}

func findNodeIndex(clusterMap *topologypb.ClusterMap, id topology.NodeID) (int, error) {
	index := slices.IndexFunc(clusterMap.Nodes, func(node *topologypb.Node) bool { return node.Id == id })
	if index < 0 {
		return 0, errcode.New(errcode.NotFound, "node %d is not a member", id)
	}
	return index, nil
}

// explainRefusal adds the refused action and the operator's next step to the message of err.
func explainRefusal(err error, action, nextStep string) error {
	return errcode.New(errcode.InvalidArgument, "cannot %s: %s; %s", action, errcode.From(err).Message, nextStep)
}

// AdmitNode makes node a member with a new id. A member at the same address is replaced: its id
// is retired, and the new member takes over its roles.
func AdmitNode(current *topologypb.ClusterMap, node *topologypb.Node) (*topologypb.ClusterMap, error) {
	if FindNodeByDisk(current, node.GetDiskId()) != nil {
		return current, nil
	}
	if err := ValidateRole(node.GetDeclaredRole()); err != nil {
		return nil, err
	}
	next, retired := beginNextMap(current), &topologypb.Node{}
	if index := slices.IndexFunc(next.Nodes, func(member *topologypb.Node) bool { return member.Address == node.Address }); index >= 0 {
		retired = next.Nodes[index]
		next.Nodes = slices.Delete(next.Nodes, index, index+1)
	}
	member := appendNode(next, node)
	p := newPlanner(Input{Map: next}, next)
	member.IsVoter = retired.IsVoter && !retired.IsLeavingVoter && canTakeRole(member, RoleVoter) &&
		p.isSafeVoter(p.getMember(member.Id), p.getMembers(GetDesiredVoters(next)), p.targetTolerance)
	member.IsCommitGateway = retired.IsCommitGateway && node.DeclaredRole != RoleStorage
	member.IsStorage = retired.IsStorage && canTakeRole(member, RoleStorage)
	// A cluster that a forced removal has left too small may grow again.
	if err := validateCapacity(next); err != nil && validateCapacity(current) == nil {
		return nil, explainRefusal(err, "admit "+node.Address, "run `quire cluster configure --fault-tolerance F`, or drain or remove another node")
	}
	return next, nil
}

// SetDraining starts or cancels the move of every role and all data off a node.
func SetDraining(current *topologypb.ClusterMap, id topology.NodeID, isDraining bool) (*topologypb.ClusterMap, error) {
	index, err := findNodeIndex(current, id)
	if err != nil || current.Nodes[index].IsDraining == isDraining {
		return current, err
	}
	next := beginNextMap(current)
	next.Nodes[index].IsDraining = isDraining
	switch err := validateCapacity(next); {
	case err != nil && isDraining:
		return nil, explainRefusal(err, "drain "+next.Nodes[index].Address, "add a node or lower the fault tolerance first")
	case err != nil && validateCapacity(current) == nil:
		return nil, explainRefusal(err, "cancel the drain", "run `quire cluster configure --fault-tolerance F` first")
	}
	return next, nil
}

// RemoveNode retires a node's id. Without AcceptsLowerTolerance, a running voter first hands over its vote: the result
// then still has the node, and the caller repeats the call until Raft has removed the voter.
func RemoveNode(input Input, id topology.NodeID, overrides Overrides) (*topologypb.ClusterMap, error) {
	index, err := findNodeIndex(input.Map, id)
	if err != nil && id > 0 && id < input.Map.NextNodeId {
		if next := beginNextMap(input.Map); overrides.AcceptsDataLoss && newPlanner(input, next).acceptLostItems(id) {
			return next, nil
		}
		return input.Map, nil
	} else if err != nil {
		return nil, err
	}
	// A node with a stalled disk can neither supply data nor take part in a quorum.
	input.Health = maps.Clone(input.Health)
	for memberID, health := range input.Health {
		health.isStalled = health.IsUp && health.Report.IsDiskStalled
		health.IsUp = health.IsUp && !health.isStalled
		input.Health[memberID] = health
	}
	next := beginNextMap(input.Map)
	next.Nodes = slices.Delete(next.Nodes, index, index+1)
	address := input.Map.Nodes[index].Address
	retired := append(subtractItems(next.RetiredAddresses, address), address)
	next.RetiredAddresses = retired[max(0, len(retired)-maxRetiredAddressCount):]
	if input.Map.Nodes[index].IsVoter {
		// Without the successor among the desired voters, Raft would reduce the configuration by another voter.
		newPlanner(input, next).assignVoters()
	}
	if overrides.AcceptsDataLoss {
		newPlanner(input, next).acceptLostItems(id)
	}
	if !overrides.AcceptsLowerTolerance && input.Health[id].IsUp && slices.Contains(input.RaftVoters, id) {
		next, err = handOverVote(input, next, overrides)
	} else {
		err = ValidateChange(input, next, overrides)
	}
	if err != nil {
		code := errcode.From(err).Code
		if slices.ContainsFunc(newPlanner(input, input.Map).members, func(m *member) bool { return m.isStarting }) {
			// The first reports to a new leader may end the refusal.
			code = errcode.Unavailable
		}
		return nil, errcode.New(code, "cannot remove %s: %s", address, errcode.From(err).Message)
	}
	return next, nil
}

// handOverVote returns input.Map with the desired voters of final, which is the map without the running voter.
// It fails if final would be refused after the handover.
func handOverVote(input Input, final *topologypb.ClusterMap, overrides Overrides) (*topologypb.ClusterMap, error) {
	desired, afterHandover := GetDesiredVoters(final), input
	afterHandover.RaftVoters = desired
	if err := ValidateChange(afterHandover, final, overrides); err != nil {
		return nil, err
	}
	if len(desired) <= 2*int(min(final.FaultTolerance, GetTargetTolerance(final))) {
		return nil, errcode.New(errcode.InvalidArgument, "no running node can take its vote; start the nodes that are down, or add a node")
	}
	if slices.Equal(desired, GetDesiredVoters(input.Map)) {
		return input.Map, nil
	}
	next := beginNextMap(input.Map)
	setDesiredVoters(input, next, desired)
	return next, nil
}
