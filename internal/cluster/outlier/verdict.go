package outlier

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const (
	// A node is marked from markScore on. It is unmarked after its hold time below retainScore.
	markScore   = 1
	retainScore = 0.5
	minHoldTime = 10 * time.Second
	maxHoldTime = 320 * time.Second
	// recurrenceWindow is the time after the last evidence in which a new mark doubles the hold time. A node
	// that is slow only under load has no evidence against it while it is marked.
	recurrenceWindow = 2 * maxHoldTime
)

// Input is what a voter knows at one instant.
type Input struct {
	Map *topologypb.ClusterMap
	// Signals has an entry for each member that is up.
	Signals map[topology.NodeID]*topologypb.NodeSignals
	Now     time.Time
}

type record struct {
	isMarked     bool
	evidence     Evidence
	evidenceTime time.Time
	holdTime     time.Duration
}

// Verdict is immutable. The zero value marks no node.
type Verdict struct {
	// SlowNodes is in ascending order.
	SlowNodes []topology.NodeID
	// records has the nodes that are marked, or were within recurrenceWindow.
	records  map[topology.NodeID]record
	episodes episodeTable
}

// FindEvidence returns the latest evidence against a node, or nil if it is not marked. The Cause is empty
// if only a previous leader had evidence.
func (v Verdict) FindEvidence(id topology.NodeID) *Evidence {
	if found := v.records[id]; found.isMarked {
		return new(found.evidence)
	}
	return nil
}

// ComputeVerdict returns the leader's verdict that follows previous.
func ComputeVerdict(previous Verdict, input Input) Verdict {
	evidence := collectEvidence(input)
	episodes := previous.episodes.addEvidence(evidence, input)
	var retained, added []topology.NodeID
	for _, node := range input.Map.Nodes {
		switch id, known := node.Id, previous.records[node.Id]; {
		case input.Signals[id] == nil:
		case known.isMarked && (evidence[id].score >= retainScore || input.Now.Sub(known.evidenceTime) < known.holdTime):
			retained = append(retained, id)
		case evidence[id].score >= markScore && episodes.isConfirmed(node, evidence[id], input.Now):
			added = append(added, id)
		}
	}
	// Bias toward retained marks keeps two similar nodes from alternating when only one may be marked.
	getPriority := func(id topology.NodeID) float32 {
		if known := previous.records[id]; known.isMarked {
			return max(known.evidence.score, evidence[id].score, markScore) / retainScore
		}
		return evidence[id].score
	}
	candidates := slices.Concat(retained, added)
	slices.SortFunc(candidates, func(a, b topology.NodeID) int {
		return cmp.Or(cmp.Compare(getPriority(b), getPriority(a)), cmp.Compare(a, b))
	})
	next := buildVerdict(previous, selectWithinLimits(candidates, input), evidence, input.Now)
	next.episodes = episodes
	return next
}

// FollowVerdict returns a follower's copy of the leader's verdict slowNodes, from which it can continue as
// the next leader.
func FollowVerdict(previous Verdict, slowNodes []topology.NodeID, input Input) Verdict {
	evidence := collectEvidence(input)
	next := buildVerdict(previous, slowNodes, evidence, input.Now)
	next.episodes = previous.episodes.addEvidence(evidence, input)
	return next
}

func buildVerdict(previous Verdict, slowNodes []topology.NodeID, evidence map[topology.NodeID]Evidence, now time.Time) Verdict {
	next := Verdict{SlowNodes: slowNodes, records: map[topology.NodeID]record{}}
	for id, known := range previous.records {
		if now.Sub(known.evidenceTime) < recurrenceWindow {
			next.records[id] = record{evidenceTime: known.evidenceTime, holdTime: known.holdTime}
		}
	}
	for _, id := range slowNodes {
		updated := previous.records[id]
		if !updated.isMarked {
			updated = record{isMarked: true, evidenceTime: now, holdTime: min(max(minHoldTime, 2*updated.holdTime), maxHoldTime)}
		}
		if evidence[id].score >= retainScore {
			updated.evidence, updated.evidenceTime = evidence[id], now
		}
		next.records[id] = updated
	}
	return next
}

// selectWithinLimits takes candidates in order of priority, and returns those that may be marked in ascending order.
func selectWithinLimits(candidates []topology.NodeID, input Input) (selected []topology.NodeID) {
	if len(candidates) == 0 {
		return nil
	}
	// remainingCounts has, for each set to which a node belongs, how many more of its nodes may be marked.
	remainingCounts := map[topology.NodeID][]*int{}
	for _, set := range listLimitedSets(input.Map) {
		remainingCount := new(len(set) / 2)
		for _, id := range set {
			if input.Signals[id] == nil {
				*remainingCount--
			}
			remainingCounts[id] = append(remainingCounts[id], remainingCount)
		}
	}
	for _, id := range candidates {
		if !slices.ContainsFunc(remainingCounts[id], func(count *int) bool { return *count <= 0 }) {
			selected = append(selected, id)
			for _, count := range remainingCounts[id] {
				*count--
			}
		}
	}
	slices.Sort(selected)
	return selected
}

func listLimitedSets(clusterMap *topologypb.ClusterMap) [][]topology.NodeID {
	var members, voters, gateways []topology.NodeID
	for _, node := range clusterMap.Nodes {
		members = append(members, node.Id)
		if node.IsVoter {
			voters = append(voters, node.Id)
		}
		if node.IsCommitGateway {
			gateways = append(gateways, node.Id)
		}
	}
	sets := [][]topology.NodeID{members, voters, gateways}
	for _, shard := range clusterMap.Shards {
		sets = append(sets, shard.Replicas)
	}
	return sets
}
