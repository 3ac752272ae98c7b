package certifier

import (
	"iter"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/pintable"
)

const (
	// checkpointIntervalMs is the log time between candidates, and between checkpoints under load.
	checkpointIntervalMs = 5000
	// idleCheckpointIntervalMs is the log time between checkpoints that only truncate commands.
	idleCheckpointIntervalMs = 60_000
	// maxUnflushedOutcomeCount starts a checkpoint before its interval has passed.
	maxUnflushedOutcomeCount = 1 << 19
	maxCandidateCount        = 64
)

// candidate is a past log index that can become the checkpoint index once both the conflict floor
// and the feed floor have reached its version.
type candidate struct {
	index, version uint64
	encodedState   []byte
	pins           iter.Seq2[string, *pintable.Pin]
	tokens         *tokentable.Table
	// verdictOffset is where the verdicts of the entries above index begin.
	verdictOffset int
}

// checkpointSchedule is local to one voter and has no effect on any Result.
type checkpointSchedule struct {
	// candidates are ascending. The first is that of the last checkpoint that was started.
	candidates                            []candidate
	lastCandidateTimeMs, lastCheckpointMs uint64
}

func newCheckpointSchedule(first candidate, logTimeMs uint64) checkpointSchedule {
	return checkpointSchedule{candidates: []candidate{first}, lastCandidateTimeMs: logTimeMs, lastCheckpointMs: logTimeMs}
}

// captureCandidate returns the candidate of the last applied entry.
func (m *Machine) captureCandidate() candidate {
	marks := m.state.Watermarks
	return candidate{
		index: marks.LogIndex, version: marks.Version, encodedState: marshalMessage(m.state.State),
		pins: m.state.pins.CapturePins(), tokens: m.state.tokens, verdictOffset: m.verdicts.getEndOffset(),
	}
}

// addCandidate replaces the newest candidate if the list is full.
func (s *checkpointSchedule) addCandidate(next candidate) {
	s.candidates = append(s.candidates[:min(len(s.candidates), maxCandidateCount-1)], next)
}

// findEligibleCandidate returns the position of the newest candidate that can be checkpointed.
func (s *checkpointSchedule) findEligibleCandidate(marks *topologypb.Watermarks) int {
	position := 0
	for position+1 < len(s.candidates) && s.candidates[position+1].version <= min(marks.ConflictFloor, marks.FeedFloor) {
		position++
	}
	return position
}

// scheduleCheckpoint runs after each entry. It does no I/O and never waits.
func (m *Machine) scheduleCheckpoint() {
	schedule, marks := &m.schedule, m.state.Watermarks
	phaseMs := topology.GetNodePhase[uint64](m.config.NodeID, checkpointIntervalMs)
	isIntervalOver := (marks.LogTimeMs+phaseMs)/checkpointIntervalMs > (schedule.lastCandidateTimeMs+phaseMs)/checkpointIntervalMs
	unflushedCount := m.outcomes.GetUnfrozenCount()
	if !isIntervalOver && (unflushedCount < maxUnflushedOutcomeCount || m.checkpointer.isBusy()) {
		return
	}
	schedule.lastCandidateTimeMs = marks.LogTimeMs
	schedule.addCandidate(m.captureCandidate())
	if marks.LogIndex < m.recovered.index || m.checkpointer.isBusy() {
		return
	}
	position := schedule.findEligibleCandidate(marks)
	chosen := schedule.candidates[position]
	releasesCommits := chosen.version > schedule.candidates[0].version
	releasesCommands := position > 0 && marks.LogTimeMs-schedule.lastCheckpointMs >= idleCheckpointIntervalMs
	if unflushedCount == 0 && !releasesCommits && !releasesCommands {
		return
	}
	schedule.candidates, schedule.lastCheckpointMs = slices.Delete(schedule.candidates, 0, position), marks.LogTimeMs
	m.verdicts.discardBefore(chosen.verdictOffset)
	m.checkpointer.start(chosen, m.outcomes.Freeze(), &certifierpb.Checkpoint{
		State: chosen.encodedState, DecidedIndex: marks.LogIndex, DecidedVersion: marks.Version,
		OutcomeFloor: marks.OutcomeFloor, ChosenIdFloor: m.state.ChosenIdFloor, Verdicts: m.verdicts.data,
	})
}
