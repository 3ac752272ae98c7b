package outlier

import (
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// On shared hosts, many nodes are moderate outliers for a few seconds each. See journal/slow-nodes.md.
const (
	// Evidence that may be noise must last confirmationStep for each other recent outlier, up to maxConfirmationDelay.
	confirmationStep     = 10 * time.Second
	maxConfirmationDelay = 20 * time.Second
	// Evidence exceeds the noise if it is noiseFactor times as strong, or as long, as that against the peers.
	noiseFactor = 2
	// urgentNoiseWindow is the age up to which an episode can delay an urgent mark. Rarer episodes cause too few marks to matter.
	urgentNoiseWindow = time.Minute
	// These scores are syncs of about 120 ms, and pauses for 30% of the time.
	urgentDiskScore  = 10
	urgentPauseScore = 1.5
)

// isUrgent reports whether evidence implies that node delays requests. No read waits for a sync of a storage node.
func isUrgent(node *topologypb.Node, evidence Evidence) bool {
	switch {
	case node.IsVoter || node.IsCommitGateway || evidence.Cause == CauseNetwork:
		return true
	case evidence.Cause == CauseDisk:
		return evidence.score >= urgentDiskScore
	}
	return evidence.score >= urgentPauseScore
}

// episode is the latest uninterrupted period in which a node had at least markScore for one cause.
type episode struct {
	startTime, lastTime time.Time
	hasEnded            bool
	// urgentScore is the highest score of the evidence that was urgent.
	urgentScore float32
}

type episodeKey struct {
	nodeID topology.NodeID
	cause  Cause
}

// episodeTable has the episodes within recurrenceWindow. It is immutable.
type episodeTable map[episodeKey]episode

func (t episodeTable) addEvidence(evidence map[topology.NodeID]Evidence, input Input) episodeTable {
	next := episodeTable{}
	for key, known := range t {
		if input.Now.Sub(known.lastTime) < recurrenceWindow {
			known.hasEnded = true
			next[key] = known
		}
	}
	for _, node := range input.Map.Nodes {
		current := evidence[node.Id]
		if current.score < markScore {
			continue
		}
		key := episodeKey{node.Id, current.Cause}
		updated, isKnown := t[key]
		if !isKnown || updated.hasEnded {
			updated = episode{startTime: input.Now}
		}
		if updated.lastTime = input.Now; isUrgent(node, current) {
			updated.urgentScore = max(updated.urgentScore, current.score)
		}
		next[key] = updated
	}
	return next
}

// isConfirmed reports whether the current episode of node differs from the ended episodes of other nodes.
func (t episodeTable) isConfirmed(node *topologypb.Node, evidence Evidence, now time.Time) bool {
	var durations []time.Duration
	for key, other := range t {
		isSimilar := key.cause == evidence.Cause && noiseFactor*other.urgentScore >= evidence.score && now.Sub(other.lastTime) < urgentNoiseWindow
		if key.nodeID != node.Id && other.hasEnded && (isSimilar || !isUrgent(node, evidence)) {
			durations = append(durations, other.lastTime.Sub(other.startTime))
		}
	}
	slices.Sort(durations)
	noiseIndex := len(durations) - 1
	if isUrgent(node, evidence) {
		// The longest episode may have been a fault.
		noiseIndex--
	}
	if noiseIndex < 0 {
		return true
	}
	delay := min(time.Duration(len(durations))*confirmationStep, noiseFactor*durations[noiseIndex], maxConfirmationDelay)
	return now.Sub(t[episodeKey{node.Id, evidence.Cause}].startTime) >= delay
}
