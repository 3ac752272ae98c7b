package outlier

import (
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// On shared hosts, many nodes are moderate outliers for a few seconds each. See journal/slow-nodes.md.
const (
	// Evidence that is not urgent must last confirmationStep for each other recent outlier, up to maxConfirmationDelay.
	confirmationStep     = 10 * time.Second
	maxConfirmationDelay = time.Minute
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

// episode is the latest uninterrupted period in which a node had at least markScore.
type episode struct {
	startTime, lastTime time.Time
	hasEnded            bool
}

// episodeTable has the nodes that were outliers within recurrenceWindow. It is immutable.
type episodeTable map[topology.NodeID]episode

func (t episodeTable) addEvidence(evidence map[topology.NodeID]Evidence, now time.Time) episodeTable {
	next := episodeTable{}
	for id, known := range t {
		if now.Sub(known.lastTime) < recurrenceWindow {
			next[id] = episode{lastTime: known.lastTime, hasEnded: true}
		}
	}
	for id := range evidence {
		switch known, isKnown := t[id]; {
		case evidence[id].score < markScore:
		case isKnown && !known.hasEnded:
			next[id] = episode{startTime: known.startTime, lastTime: now}
		default:
			next[id] = episode{startTime: now, lastTime: now}
		}
	}
	return next
}

// isConfirmed takes a node whose episode has not ended. The only outlier of a cluster is confirmed at once.
func (t episodeTable) isConfirmed(id topology.NodeID, now time.Time) bool {
	return now.Sub(t[id].startTime) >= min(time.Duration(len(t)-1)*confirmationStep, maxConfirmationDelay)
}
