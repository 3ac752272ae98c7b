package outlier

import (
	"cmp"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// Cause names the signal in which a node is an outlier.
type Cause string

// The causes. Values of CausePauses are fractions of the time, and the others are in milliseconds.
const (
	CauseNetwork Cause = "network"
	CauseDisk    Cause = "disk"
	CausePauses  Cause = "pauses"
)

// tolerance is how far a value may exceed the peers' median: by absolute plus relative times that median.
type tolerance struct {
	absolute, relative float32
	// schedulerDelayCount bounds the waits in the node's own run queue that a measured duration includes.
	schedulerDelayCount float32
}

// coverSchedulerDelay keeps a node from being marked for its own load, which would only move that load to the next node.
func (t tolerance) coverSchedulerDelay(signals *topologypb.NodeSignals) tolerance {
	t.absolute = max(t.absolute, t.schedulerDelayCount*signals.SchedulerDelayMs)
	return t
}

var (
	roundTripTolerance = tolerance{absolute: 25, relative: 0.25, schedulerDelayCount: 8}
	// busyRoundTripTolerance applies from BusyUtilization on, where sockets are polled less often.
	busyRoundTripTolerance = tolerance{absolute: 37, relative: 0.25, schedulerDelayCount: 8}
	syncTolerance          = tolerance{absolute: 10, relative: 2, schedulerDelayCount: 3}
	pauseTolerance         = tolerance{absolute: 0.2, relative: 1}
)

// BusyUtilization is the CPU utilization from which a process counts as saturated.
const BusyUtilization = 0.75

// Evidence compares one signal of a node with the median of its peers.
type Evidence struct {
	Cause            Cause
	Value, PeerValue float32
	// score is Value minus PeerValue, as a multiple of the tolerance.
	score float32
}

func compareScores(a, b Evidence) int { return cmp.Compare(a.score, b.score) }

type roleSet struct{ isVoter, isCommitGateway, isStorage bool }

// peerGroup identifies comparable values: round trips from one zone to one voter, or another signal of the
// nodes with the same roles. A group with isClusterWide has no zone and no roles.
type peerGroup struct {
	cause         Cause
	voterID       topology.NodeID
	zone          string
	roles         roleSet
	isClusterWide bool
}

func (g peerGroup) getClusterWideGroup() peerGroup {
	return peerGroup{cause: g.cause, voterID: g.voterID, isClusterWide: true}
}

type measurement struct {
	group     peerGroup
	value     float32
	tolerance tolerance
}

// listMeasurements returns the measurements of a node, in one slice for each cause.
func listMeasurements(node *topologypb.Node, signals *topologypb.NodeSignals) [][]measurement {
	roles := roleSet{node.IsVoter, node.IsCommitGateway, node.IsStorage}
	pauses := []measurement{{peerGroup{cause: CausePauses, roles: roles}, signals.PausedFraction, pauseTolerance}}
	var syncs, roundTrips []measurement
	if signals.SyncLatencyMs > 0 {
		syncs = []measurement{{peerGroup{cause: CauseDisk, roles: roles}, signals.SyncLatencyMs, syncTolerance.coverSchedulerDelay(signals)}}
	}
	networkTolerance := roundTripTolerance
	if signals.CpuUtilization >= BusyUtilization {
		networkTolerance = busyRoundTripTolerance
	}
	for _, roundTrip := range signals.RoundTrips {
		group := peerGroup{cause: CauseNetwork, voterID: roundTrip.VoterId, zone: node.Zone}
		roundTrips = append(roundTrips, measurement{group, roundTrip.MinimumMs, networkTolerance.coverSchedulerDelay(signals)})
	}
	return [][]measurement{pauses, syncs, roundTrips}
}

// groupValues has the values of each group in ascending order.
type groupValues map[peerGroup][]float32

// compareWithPeers returns false if m is the only value in group.
func (v groupValues) compareWithPeers(m measurement, group peerGroup) (Evidence, bool) {
	values := v[group]
	if len(values) < 2 {
		return Evidence{}, false
	}
	// This is the upper median of values without m.value.
	index := (len(values) - 1) / 2
	if values[index] >= m.value {
		index++
	}
	median := values[index]
	score := (m.value - median) / (m.tolerance.absolute + m.tolerance.relative*median)
	return Evidence{Cause: group.cause, Value: m.value, PeerValue: median, score: score}, true
}

// findWeakestEvidence takes the measurements of one node and cause. A long round trip to only some voters is
// evidence against those voters. A node without peers in its own groups is compared with all nodes.
func (v groupValues) findWeakestEvidence(measurements []measurement) Evidence {
	var inGroup, inCluster []Evidence
	for _, m := range measurements {
		if evidence, hasPeers := v.compareWithPeers(m, m.group); hasPeers {
			inGroup = append(inGroup, evidence)
		} else if evidence, hasPeers := v.compareWithPeers(m, m.group.getClusterWideGroup()); hasPeers {
			inCluster = append(inCluster, evidence)
		}
	}
	switch {
	case len(inGroup) > 0:
		return slices.MinFunc(inGroup, compareScores)
	case len(inCluster) > 0:
		return slices.MinFunc(inCluster, compareScores)
	}
	return Evidence{}
}

// collectEvidence returns the strongest evidence against each node that has signals.
func collectEvidence(input Input) map[topology.NodeID]Evidence {
	values, measurementsByNode := groupValues{}, make(map[topology.NodeID][][]measurement, len(input.Signals))
	for _, node := range input.Map.Nodes {
		if signals := input.Signals[node.Id]; signals != nil {
			measurementsByNode[node.Id] = listMeasurements(node, signals)
			for _, m := range slices.Concat(measurementsByNode[node.Id]...) {
				for _, group := range []peerGroup{m.group, m.group.getClusterWideGroup()} {
					values[group] = append(values[group], m.value)
				}
			}
		}
	}
	for _, group := range values {
		slices.Sort(group)
	}
	strongest := make(map[topology.NodeID]Evidence, len(measurementsByNode))
	for id, causes := range measurementsByNode {
		for _, measurements := range causes {
			if evidence := values.findWeakestEvidence(measurements); evidence.score > strongest[id].score {
				strongest[id] = evidence
			}
		}
	}
	return strongest
}
