package blob

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// callTimeout bounds a call to one member, straggler or not.
	callTimeout = 20 * time.Second
	// retryWindow is how long a write starts new attempts.
	retryWindow = 3 * time.Second
	// retryDelay is the wait before an attempt on a group that is unhealthy or has failed already.
	retryDelay = 20 * time.Millisecond
	// maxRunningAttempts bounds the groups that one write waits for at once.
	maxRunningAttempts = 4
	// callOverheadBytes is charged to a straggler for its goroutine.
	callOverheadBytes = 8 << 10
)

// attempt is the write of the items to one group.
type attempt struct {
	group     *topologypb.BlobGroup
	startTime time.Time
	calls     []memberCall
	cancel    context.CancelFunc
	// releaseItems follows the last call. The items may alias the pooled request of the writer's caller.
	releaseItems func()
	// runningCount and isAcknowledged are guarded by the lane's mutex.
	runningCount   int
	isAcknowledged bool
	// These belong to the writing goroutine.
	isLost bool
	err    error
}

func (a *attempt) hasQuorum(isCounted func(*memberCall) bool) bool {
	return topology.HasWriteQuorum(a.group, func(id topology.NodeID) bool {
		for index := range a.calls {
			if a.calls[index].nodeID == id {
				return isCounted(&a.calls[index])
			}
		}
		return false
	})
}

// memberCall is the part of an attempt that goes to one member. The lane's mutex guards its flags,
// and err is set before the call is sent to write.finished.
type memberCall struct {
	attempt                        *attempt
	nodeID                         topology.NodeID
	member                         *memberState
	isDeferred                     bool
	err                            error
	isDone, isOverdue, isStraggler bool
	// isRecorded belongs to the writing goroutine.
	isRecorded bool
}

// write stores one set of items in any one group.
type write struct {
	client    *Client
	lane      *writeLane
	kind      blobpb.Kind
	items     []*blobpb.Item
	byteCount int
	// putBytes is Batch.PutBytes.
	putBytes int
	finished chan *memberCall
	// returned is closed when nothing receives from finished any more.
	returned chan struct{}

	attempts []*attempt
	// runningIDs and failedIDs are the groups of the undecided and of the recently failed attempts.
	runningIDs, failedIDs []uint64
	lastErr               error
}

// writeItems returns the group in which the items have write_quorum synced copies. It calls
// beforeSend, if not nil, with the first group that it tries.
func (c *Client) writeItems(ctx context.Context, lane *writeLane, kind blobpb.Kind, items []*blobpb.Item, putBytes int, beforeSend func(*topologypb.BlobGroup)) (groupID uint64, err error) {
	w := &write{
		client: c, lane: lane, kind: kind, items: items, putBytes: putBytes, finished: make(chan *memberCall, 8), returned: make(chan struct{}),
		lastErr: errcode.New(errcode.Unavailable, "no blob group accepts writes"),
	}
	for _, item := range items {
		w.byteCount += len(item.Data)
	}
	winner, err := w.run(ctx, beforeSend)
	w.finish(winner)
	if err != nil {
		return 0, err
	}
	return winner.group.Id, nil
}

func (w *write) run(ctx context.Context, beforeSend func(*topologypb.BlobGroup)) (*attempt, error) {
	transferTime := time.Duration(w.byteCount) * time.Second / hedgeBytesPerSecond
	startTime, hedgeDelay := time.Now(), w.lane.hedger.GetDelay()+writeAllowance+transferTime
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	// mayUseAnyGroup admits a group without a healthy quorum, since health is only a hint.
	for needsAttempt, mayUseAnyGroup := true, true; ; {
		if needsAttempt && ctx.Err() == nil {
			var group *topologypb.BlobGroup
			isInWindow := time.Since(startTime) < retryWindow
			if isInWindow {
				group = w.chooseGroup(mayUseAnyGroup)
			}
			switch {
			case group != nil:
				if beforeSend != nil && len(w.attempts) == 0 {
					beforeSend(group)
				}
				w.startAttempt(group, transport.RetainRequest(ctx), tracing.GetTrace(ctx))
				timer.Reset(hedgeDelay)
			case len(w.runningIDs) == 0 && errcode.Has(w.lastErr, errcode.NoSpace):
				return nil, w.lastErr
			case len(w.runningIDs) == 0 && !isInWindow:
				return nil, errcode.New(errcode.Unavailable, "no blob group reached its write quorum in %d attempts: %v", len(w.attempts), w.lastErr)
			case isInWindow:
				timer.Reset(max(retryDelay, time.Since(startTime)/4))
			}
		}
		select {
		case call := <-w.finished:
			isWon, isLost := w.recordResult(call)
			if isWon {
				if call.isDeferred {
					w.lane.markOvertakenMembers(call.attempt)
				}
				w.lane.hedger.RecordSuccess(time.Since(call.attempt.startTime), transferTime)
				return call.attempt, nil
			}
			needsAttempt, mayUseAnyGroup = isLost, false
		case <-timer.C:
			w.markOverdueCalls(hedgeDelay)
			w.failedIDs = nil
			mayUseAnyGroup = len(w.runningIDs) == 0
			if needsAttempt = mayUseAnyGroup || w.lane.hedger.MayHedge(time.Since(startTime)); !needsAttempt {
				timer.Reset(hedgeDelay)
			}
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", errcode.New(errcode.Unavailable, "blob write ended before its quorum"), ctx.Err())
		case <-w.client.tasks.GetContext().Done():
			return nil, errcode.New(errcode.Unavailable, "the blob client is closed")
		}
	}
}

func (w *write) chooseGroup(mayUseAnyGroup bool) *topologypb.BlobGroup {
	if len(w.runningIDs) >= maxRunningAttempts {
		return nil
	}
	group, groupFitness := w.client.chooseGroup(w.lane, w.kind == blobpb.Kind_KIND_BATCH, slices.Concat(w.runningIDs, w.failedIDs))
	// A hedge is of no use where other writes are overdue too.
	if !mayUseAnyGroup && (groupFitness == fitnessUnusable || groupFitness == fitnessOverdue && len(w.runningIDs) > 0) {
		return nil
	}
	return group
}

func (w *write) startAttempt(group *topologypb.BlobGroup, releaseItems func(), trace *tracing.Trace) {
	if len(w.runningIDs) > 0 {
		w.client.metrics.hedgedWrites.Inc()
	}
	// The calls outlive the caller's context, so that the slowest members get their copies too.
	ctx, cancel := context.WithTimeout(trace.Attach(w.client.tasks.GetContext()), callTimeout)
	current := &attempt{
		group: group, startTime: time.Now(), calls: make([]memberCall, len(group.Members)),
		cancel: cancel, releaseItems: releaseItems, runningCount: len(group.Members),
	}
	w.attempts, w.runningIDs = append(w.attempts, current), append(w.runningIDs, group.Id)
	members, immediateCount := group.Members, len(group.Members)
	if w.lane == &w.client.bundleLane && len(w.attempts) == 1 {
		members, immediateCount = w.client.chooseDeferredMembers(group, current.startTime)
	}
	w.lane.mutex.Lock()
	for index, nodeID := range members {
		call := &current.calls[index]
		*call = memberCall{attempt: current, nodeID: nodeID, member: w.lane.getMember(nodeID), isDeferred: index >= immediateCount}
		if w.lane.hasReachedStragglerLimit(call.member) {
			call.err = errcode.New(errcode.Unavailable, "%d bytes of earlier writes are unanswered", call.member.stragglerBytes)
		}
	}
	w.lane.mutex.Unlock()
	// The goroutine that starts last runs next on this thread. A local call would block the thread in
	// its sync, and no write waits for a deferred one.
	urgentIndex := max(0, slices.IndexFunc(members[:immediateCount], func(id topology.NodeID) bool { return id != w.client.env.NodeID }))
	startCall := func(index int) {
		w.client.tasks.Start(func(context.Context) { w.runCall(ctx, &current.calls[index]) })
	}
	for index := range current.calls {
		if index != urgentIndex {
			startCall(index)
		}
	}
	startCall(urgentIndex)
}

func (w *write) runCall(ctx context.Context, call *memberCall) {
	group := call.attempt.group
	request := &blobpb.PutRequest{GroupId: group.Id, GroupEpoch: group.Epoch, Kind: w.kind, Items: w.items, IsDeferred: call.isDeferred, PutBytes: uint64(w.putBytes)}
	err, isMemberAtFault := call.err, false
	if err == nil {
		var response *blobpb.PutResponse
		response, err = w.lane.method.Call(ctx, w.client.env.Peers.GetPeer(call.nodeID), request)
		if isMemberAtFault = err != nil; err == nil && response.IsFenced {
			err = errcode.New(errcode.Unavailable, "blob group %d does not accept writes at epoch %d", request.GroupId, request.GroupEpoch)
		}
	}
	w.lane.mutex.Lock()
	call.err, call.isDone = err, true
	if call.isOverdue {
		call.member.overdueCount--
	}
	if call.isStraggler {
		w.lane.addStragglerBytes(call.member, -w.byteCount-callOverheadBytes)
	}
	if isMemberAtFault {
		call.member.avoidUntil = time.Now().Add(failurePenalty)
	} else if err == nil && w.lane == &w.client.bundleLane && !call.isDeferred && call.nodeID != w.client.env.NodeID {
		w.lane.recordCallLatency(call.member, time.Since(call.attempt.startTime))
	}
	call.attempt.runningCount--
	isLast, isAcknowledged := call.attempt.runningCount == 0, call.attempt.isAcknowledged
	w.lane.mutex.Unlock()
	if isLast {
		call.attempt.cancel()
		call.attempt.releaseItems()
	}
	if err != nil && isAcknowledged {
		w.client.addHint(call.nodeID, request.GroupId)
	}
	select {
	case w.finished <- call:
	case <-w.returned:
	}
}

// recordResult reports whether call has decided its attempt.
func (w *write) recordResult(call *memberCall) (isWon, isLost bool) {
	current := call.attempt
	if call.isRecorded = true; call.err == nil {
		return current.hasQuorum(func(other *memberCall) bool { return other.isRecorded && other.err == nil }), false
	}
	// A full disk is the cause to report, because it does not pass by itself.
	if !errcode.Has(current.err, errcode.NoSpace) {
		current.err = fmt.Errorf("node %d: %w", call.nodeID, call.err)
	}
	if current.isLost || current.hasQuorum(func(other *memberCall) bool { return !other.isRecorded || other.err == nil }) {
		return false, false
	}
	w.lastErr, current.isLost = current.err, true
	w.runningIDs = slices.DeleteFunc(w.runningIDs, func(id uint64) bool { return id == current.group.Id })
	w.failedIDs = append(w.failedIDs, current.group.Id)
	return false, true
}

// markOverdueCalls makes all writes on the lane avoid the members that have not answered within
// hedgeDelay, until they do.
func (w *write) markOverdueCalls(hedgeDelay time.Duration) {
	w.lane.mutex.Lock()
	defer w.lane.mutex.Unlock()
	for _, current := range w.attempts {
		for index := range current.calls {
			if call := &current.calls[index]; !call.isDone && !call.isOverdue && time.Since(current.startTime) >= hedgeDelay {
				call.isOverdue = true
				call.member.overdueCount++
			}
		}
	}
}

// finish turns the running calls into stragglers, and hints the members on which the winning
// attempt, which may be nil, has failed.
func (w *write) finish(winner *attempt) {
	close(w.returned)
	var failedNodeIDs []topology.NodeID
	w.lane.mutex.Lock()
	for _, current := range w.attempts {
		current.isAcknowledged = current == winner
		for index := range current.calls {
			if call := &current.calls[index]; !call.isDone {
				call.isStraggler = true
				w.lane.addStragglerBytes(call.member, w.byteCount+callOverheadBytes)
			} else if call.err != nil && current == winner {
				failedNodeIDs = append(failedNodeIDs, call.nodeID)
			}
		}
	}
	w.lane.mutex.Unlock()
	for _, nodeID := range failedNodeIDs {
		w.client.addHint(nodeID, winner.group.Id)
	}
}
