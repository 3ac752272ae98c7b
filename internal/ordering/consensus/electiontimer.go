package consensus

import (
	"slices"
	"time"
)

// No timeout here affects safety: reads are confirmed by a quorum, never by a lease. See journal/adaptive-elections.md.
const (
	// minSilenceTicks is the timeout for a leader or a quorum while no delay is measured.
	minSilenceTicks = 10
	// A delay that may be a single incident raises it to at most promptSilenceTicks, so that the next failover takes under 1 s.
	promptSilenceTicks = 18
	// Recurring delays raise it to at most maxSilenceTicks. A longer silence is a fault, and says nothing about the next one.
	maxSilenceTicks = int(2 * time.Second / tickInterval)
	// A follower campaigns at a random tick among the minJitterTicks after its timeout.
	minJitterTicks = 7
	// maxBackoffTicks bounds the doubling of the time that an election may take.
	maxBackoffTicks = int(10 * time.Second / tickInterval)
	// A delay recurs if recurrenceCount samples of the current and the previous period of samplePeriodTicks reach it.
	recurrenceCount   = 4
	samplePeriodTicks = int(15 * time.Second / tickInterval)
)

// peakWindow has the highest samples, in ticks and in descending order, of the current and the previous period.
type peakWindow struct{ current, previous [recurrenceCount]int }

func (w *peakWindow) addSample(ticks int) {
	for index, known := range w.current {
		w.current[index], ticks = max(known, ticks), min(known, ticks)
	}
}

func (w *peakWindow) getHighest() int { return max(w.current[0], w.previous[0]) }

func (w *peakWindow) getRecurring() int {
	var samples [2 * recurrenceCount]int
	copy(samples[copy(samples[:], w.current[:]):], w.previous[:])
	slices.Sort(samples[:])
	return samples[recurrenceCount]
}

func convertToTicks(duration time.Duration) int { return int(duration / tickInterval) }

// electionTimer replaces the fixed timeouts of the Raft library. It is a state machine without a clock.
type electionTimer struct {
	// gaps has the node's own stalls, and the silences of a leader or a quorum that has then answered.
	gaps peakWindow
	// syncs has the writes of the log, and roundTrips the queries of a quorum.
	syncs, roundTrips peakWindow
	periodTicks       int

	// elapsedTicks counts from the last message of a leader, the start of an election, or a leader's last check of its quorum.
	elapsedTicks int
	// retryTicks is the least elapsedTicks at which a pre-vote is repeated.
	retryTicks int
	// jitter is the position of this node's campaign in the range of getJitterTicks, from 0 to 1.
	jitter float64
	// leaderTerm is the term whose leader was heard last.
	leaderTerm uint64
	// isElecting is set from a change of the term or the vote until a leader is known. voteCount counts the node's votes meanwhile.
	isElecting bool
	voteCount  int
	// yieldTicks counts down the time that is left to another pre-candidate for yieldTerm.
	yieldTerm  uint64
	yieldTicks int
	// quorumSilenceTicks is the last argument of recordQuorumSilence.
	quorumSilenceTicks int
}

func (t *electionTimer) recordGap(ticks int) {
	if heartbeatTicks+1 < ticks && ticks <= maxSilenceTicks {
		t.gaps.addSample(ticks)
	}
}

// recordLeader takes a message of the leader of term, or the start of the node's own leadership.
func (t *electionTimer) recordLeader(term uint64) {
	if term == t.leaderTerm {
		t.recordGap(t.elapsedTicks)
	}
	t.leaderTerm, t.elapsedTicks, t.retryTicks, t.isElecting, t.voteCount, t.quorumSilenceTicks = term, 0, 0, false, 0, 0
	t.yieldTerm, t.yieldTicks = 0, 0
}

// recordQuorumSilence takes, at each tick of a leader, the age of the latest response that completes a quorum.
func (t *electionTimer) recordQuorumSilence(ticks int) {
	if ticks < t.quorumSilenceTicks {
		t.recordGap(t.quorumSilenceTicks)
	}
	t.quorumSilenceTicks = ticks
}

// recordElection takes a new term or vote while no leader is known.
func (t *electionTimer) recordElection(hasVoted bool, jitter float64) {
	if t.elapsedTicks, t.retryTicks, t.isElecting, t.jitter = 0, 0, true, jitter; hasVoted {
		t.voteCount++
	}
}

// recordPreVote takes the node's own pre-vote. A failed one disturbs nobody, so it causes no backoff.
func (t *electionTimer) recordPreVote(jitter float64) {
	t.retryTicks, t.jitter = t.elapsedTicks+minSilenceTicks, jitter
}

// yieldTo leaves the time of one round to a pre-candidate for term, which may be unable to win, and so gets that only once.
func (t *electionTimer) yieldTo(term uint64) {
	if term != t.yieldTerm {
		t.yieldTerm, t.yieldTicks = term, t.getRoundTicks()
	}
}

// advanceTick does not count the node's own write against an election, since its vote waits for that write.
func (t *electionTimer) advanceTick(isWriting bool) {
	if !t.isElecting || !isWriting {
		t.elapsedTicks++
	}
	t.yieldTicks = max(t.yieldTicks-1, 0)
	if t.periodTicks++; t.periodTicks == samplePeriodTicks {
		t.periodTicks = 0
		for _, window := range [...]*peakWindow{&t.gaps, &t.syncs, &t.roundTrips} {
			*window = peakWindow{previous: window.current}
		}
	}
}

// getSilenceTicks returns the silence after which a peer is suspected.
func (t *electionTimer) getSilenceTicks() int {
	return max(minSilenceTicks, min(2*t.gaps.getHighest(), promptSilenceTicks), min(3*t.gaps.getRecurring(), maxSilenceTicks))
}

// getRoundTicks returns the expected time of a vote: a sync behind another one, and two round trips.
func (t *electionTimer) getRoundTicks() int {
	return 2 * (t.syncs.getRecurring() + t.roundTrips.getRecurring())
}

func (t *electionTimer) getJitterTicks() int {
	return max(minJitterTicks, t.roundTrips.getRecurring()) << t.getBackoffShift()
}

func (t *electionTimer) getBackoffShift() int {
	const maxShift = 5
	return min(max(t.voteCount-1, 0), maxShift)
}

// isLeaderSuspected reports whether a follower may vote for a successor.
func (t *electionTimer) isLeaderSuspected() bool { return t.elapsedTicks >= t.getSilenceTicks() }

func (t *electionTimer) isCampaignDue() bool {
	timeoutTicks := t.getSilenceTicks()
	if t.isElecting {
		timeoutTicks += t.getRoundTicks()
		timeoutTicks = max(timeoutTicks, min(timeoutTicks<<t.getBackoffShift(), maxBackoffTicks))
	}
	return t.yieldTicks == 0 && t.elapsedTicks >= max(timeoutTicks, t.retryTicks)+int(t.jitter*float64(min(t.getJitterTicks(), maxSilenceTicks)))
}

// takeQuorumCheck reports whether a leader must have heard a quorum since the last such report, and then starts the next period.
func (t *electionTimer) takeQuorumCheck() bool {
	if t.elapsedTicks < t.getSilenceTicks()+t.roundTrips.getRecurring() {
		return false
	}
	t.elapsedTicks = 0
	return true
}

// getTransferTicks returns the time after which a leader abandons a transfer, during which it refuses proposals.
func (t *electionTimer) getTransferTicks() int { return minSilenceTicks + t.getRoundTicks() }

// getStallTicks returns the duration of one write at which the disk counts as stalled. Voters whose syncs are all that slow
// would otherwise pass the leadership around, and refuse to campaign.
func (t *electionTimer) getStallTicks() int {
	return max(minStallTicks, min(2*t.syncs.getRecurring(), maxBackoffTicks))
}
