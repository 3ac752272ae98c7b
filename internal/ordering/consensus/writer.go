package consensus

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

const (
	// minStallTicks is the least duration of one write at which the disk counts as stalled.
	minStallTicks = int(2 * time.Second / tickInterval)
	// maxQueuedResponses bounds the responses that wait for a stalled disk. Raft tolerates their loss.
	maxQueuedResponses = 1 << 16

	compactionInterval = 500 * time.Millisecond
	// maxRetainedBytes bounds the entries below the checkpoint that a leader keeps for followers.
	maxRetainedBytes = 4 << 30
)

// writeQueue holds the work of the writer goroutine.
type writeQueue struct {
	batch logstore.Batch
	// responses are sent once the running write and batch are durable.
	responses []*raftpb.Message
	isWriting bool
	// elapsedTicks is the age of the running write.
	elapsedTicks int
	// mayDefer is set while Raft handles the input of a deferred voter.
	mayDefer bool
	// isDeferred is set while batch holds only deferred writes, until deferralTimer fires.
	isDeferred    bool
	deferralTimer *time.Timer
}

func newWriteQueue() writeQueue {
	timer := time.NewTimer(deferralDelay)
	timer.Stop()
	return writeQueue{deferralTimer: timer}
}

func (q *writeQueue) endDeferral() {
	if q.isDeferred {
		q.isDeferred = false
		q.deferralTimer.Stop()
	}
}

func (n *Node) isDiskStalled() bool {
	return n.writes.isWriting && n.writes.elapsedTicks >= n.timer.getStallTicks()
}

func (n *Node) queueWrite(write logstore.Write) {
	queue := &n.writes
	queue.batch.Writes = append(queue.batch.Writes, write)
	if !queue.mayDefer {
		queue.endDeferral()
		n.writeSignal.Send()
	} else if len(queue.batch.Writes) == 1 {
		queue.isDeferred = true
		queue.deferralTimer.Reset(deferralDelay)
	}
}

// queueResponses holds Raft's acknowledgements back until every earlier write is durable.
func (n *Node) queueResponses(responses []*raftpb.Message) {
	queue := &n.writes
	for _, response := range responses {
		switch {
		case response.GetType() == raftpb.MsgStorageAppendResp:
			// The in-memory log serves the entries from now on. This lets committed entries be applied while
			// the local disk lags; it counts toward no quorum.
			n.stepRaft(response)
		case !queue.isWriting && len(queue.batch.Writes) == 0:
			n.sendMessage(response)
		case len(queue.responses) > 0 && supersedesResponse(response, queue.responses[len(queue.responses)-1]):
			queue.responses[len(queue.responses)-1] = response
		case len(queue.responses) < maxQueuedResponses:
			queue.responses = append(queue.responses, response)
		}
	}
}

// supersedesResponse reports whether later acknowledges every entry that earlier does.
func supersedesResponse(later, earlier *raftpb.Message) bool {
	return isAcknowledgement(later) && isAcknowledgement(earlier) && later.GetTo() == earlier.GetTo() &&
		later.GetTerm() == earlier.GetTerm() && later.GetIndex() >= earlier.GetIndex()
}

func isAcknowledgement(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && !message.GetReject()
}

// runWriter makes whatever is queued durable with one sync, and then sends the responses.
func (n *Node) runWriter(ctx context.Context) {
	var batch logstore.Batch
	var responses []*raftpb.Message
	var nextSession session
	takeQueue := func() {
		clear(batch.Writes)
		clear(responses)
		queue := &n.writes
		if queue.isDeferred {
			batch.Writes, responses, queue.isWriting = batch.Writes[:0], responses[:0], false
			return
		}
		batch.Writes, queue.batch.Writes = queue.batch.Writes, batch.Writes[:0]
		responses, queue.responses = queue.responses, responses[:0]
		queue.isWriting, queue.elapsedTicks = len(batch.Writes) > 0, 0
		// Before the admission, a write must not raise the claim of a reverted node.
		if nextSession = n.session; n.recovery.isAdmitted {
			nextSession.writeCount++
		}
	}
	finishBatch := func() {
		n.timer.syncs.addSample(n.writes.elapsedTicks)
		n.log.MarkSynced(&batch)
		n.session.writeCount = nextSession.writeCount
		for _, response := range responses {
			n.sendMessage(response)
		}
		if takeQueue(); len(batch.Writes) == 0 {
			for _, response := range responses {
				n.sendMessage(response)
			}
		}
	}
	for {
		select {
		case <-n.writeSignal:
		case <-n.writes.deferralTimer.C:
			n.runLocked(n.writes.endDeferral)
		case <-ctx.Done():
			return
		}
		for isRunning := n.runLocked(takeQueue); isRunning && len(batch.Writes) > 0; isRunning = n.runLocked(finishBatch) {
			startTime := time.Now()
			err := n.files.WriteBatch(&batch)
			if err == nil {
				err = n.sessionFile.recordBatch(nextSession, &batch)
			}
			if err != nil {
				n.runLocked(func() { n.fail(fmt.Errorf("write the log: %w", err)) })
				return
			}
			elapsed := time.Since(startTime)
			n.metrics.syncSeconds.Observe(elapsed.Seconds())
			n.config.Background.ObserveLatency(throttle.SourceLogSync, elapsed)
		}
	}
}

// RetireFiles makes the present entries leave the disk once they are compacted. Without it, their segment stays until it is full, and is then reused.
func (n *Node) RetireFiles() (areRemoved func() bool) { return n.files.RetireFiles() }

// compactLog drops the entries that the state machine's checkpoint covers.
func (n *Node) compactLog(context.Context) {
	checkpointIndex := n.config.Machine.GetCheckpointIndex()
	var updateFiles func() error
	n.runLocked(func() {
		if r := &n.recovery; len(r.repairPeers) > 0 && r.isComplete() && n.log.GetSyncedIndex() >= r.reachedIndex {
			r.repairPeers, updateFiles = nil, n.files.MarkRepaired
			return
		}
		// A compaction would discard a damaged log, or entries that a damaged peer needs for its patches.
		if !n.recovery.isAdmitted || n.files.GetRetainedDamage() != nil {
			return
		}
		index := n.limitCompaction(min(checkpointIndex, n.appliedIndex.Load(), n.log.State.Commit, n.log.GetSyncedIndex()))
		if index > n.log.GetBaseIndex() {
			base, position := n.log.Compact(index)
			state := n.log.State
			updateFiles = func() error { return n.files.Compact(base, position, state) }
		}
	})
	if updateFiles == nil {
		return
	}
	if err := updateFiles(); err != nil {
		n.runLocked(func() { n.fail(fmt.Errorf("compact the log: %w", err)) })
	}
}

// limitCompaction lowers index so that a live follower keeps the entries that it needs next.
// Otherwise a follower whose snapshot transfer outlasts a checkpoint would never catch up.
func (n *Node) limitCompaction(index uint64) uint64 {
	limit := index
	for _, follower := range n.listFollowers() {
		neededIndex := max(follower.matchIndex, n.getPeer(follower.id).snapshotIndex)
		if n.getPeer(follower.id).isSendingSnapshot {
			limit = min(limit, neededIndex)
		} else if follower.isLive && neededIndex >= n.log.GetBaseIndex() && neededIndex < limit &&
			n.log.GetBytesAbove(neededIndex)-n.log.GetBytesAbove(index) <= maxRetainedBytes {
			limit = neededIndex
		}
	}
	return limit
}
