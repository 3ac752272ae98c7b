package transport

import (
	"context"
	"sync"
	"time"
)

const (
	maxBatchCallCount = 64
	// A batched request is decoded before its admission, so it has at most maxBatchedRequestBytes.
	maxBatchedRequestBytes = 512
	// Beyond batchedCallsPerProcessor a server runs calls separately, so that the queues of their handlers can delay or refuse them.
	batchedCallsPerProcessor = 128
	// The calls that have not started batchTimeout after the first get their own goroutines, so one that blocks delays them no longer.
	batchTimeout = 2 * time.Millisecond
	// After prerequisiteTimeout the calls of a batch run without the result of their prerequisite.
	prerequisiteTimeout = 50 * time.Millisecond
)

// Prerequisite is an operation, such as a read round, for which many calls wait. Its values must be comparable.
type Prerequisite interface {
	// WaitUntilDone returns false if the operation fails or ctx ends.
	WaitUntilDone(ctx context.Context) bool
	// CompleteRequest stores the result in a request whose handler is about to run.
	CompleteRequest(request Message)
}

// EnableBatches lets one goroutine run the concurrent small calls of a connection of LaneRead in sequence, and write their
// responses together. It follows Handle. selectCall, unless it is nil, chooses the calls, and may start a prerequisite for
// which the batch waits once. It runs on the reader goroutine and must not block. See journal/read-batches.md.
func (m Method[Request, Response, RequestPointer, ResponsePointer]) EnableBatches(server *Server, selectCall func(*Request) (_ Prerequisite, isSelected bool)) {
	batched := *(*server.registrations.Load())[m.info.id]
	batched.selectForBatch = func(request Message) (Prerequisite, bool) {
		if selectCall == nil {
			return nil, true
		}
		return selectCall(request.(RequestPointer))
	}
	server.register(m.info.id, &batched)
}

// callBatch is a queue of calls that one worker runs. It closes once that worker finds it empty.
type callBatch struct {
	connection *serverConnection
	// prerequisite may be nil.
	prerequisite Prerequisite

	mutex        sync.Mutex
	calls        []*serverCall
	startedCount int
	// isRunning is set at the start of the first call, and isComplete then if the prerequisite has a result.
	isRunning, isComplete, isClosed bool
	// timer is nil until a call waits behind a running one.
	timer *time.Timer
}

// tryBatchCall returns false if call must run separately. Only the reader goroutine calls it.
func (c *serverConnection) tryBatchCall(call *serverCall) bool {
	if call.handler.selectForBatch == nil || c.queue.lane != LaneRead || len(call.payload) > maxBatchedRequestBytes ||
		c.server.batchedCallCount.Load() >= c.server.maxBatchedCallCount || call.decodeRequest() != nil {
		return false
	}
	prerequisite, isSelected := call.handler.selectForBatch(call.request)
	if !isSelected {
		return false
	}
	c.server.batchedCallCount.Add(1)
	if c.openBatch != nil && c.openBatch.prerequisite == prerequisite && c.openBatch.addCall(call) {
		return true
	}
	batch := &callBatch{connection: c, prerequisite: prerequisite, calls: append(make([]*serverCall, 0, maxBatchCallCount/8), call)}
	if c.workers.submit(task{owner: getCallOwner(call.ctx), run: batch.runCalls}) != nil {
		c.server.batchedCallCount.Add(-1)
		return false
	}
	c.openBatch = batch
	return true
}

func (b *callBatch) addCall(call *serverCall) (isAdded bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed || len(b.calls) == maxBatchCallCount {
		return false
	}
	b.calls = append(b.calls, call)
	b.startTimerLocked()
	return true
}

func (b *callBatch) startTimerLocked() {
	if b.timer == nil && b.isRunning && len(b.calls) > 1 {
		b.timer = time.AfterFunc(batchTimeout, b.separateCalls)
	}
}

func (b *callBatch) runCalls() {
	isComplete := false
	if b.prerequisite != nil {
		ctx, cancel := context.WithTimeout(b.connection.valueContext, prerequisiteTimeout)
		isComplete = b.prerequisite.WaitUntilDone(ctx)
		cancel()
	}
	b.mutex.Lock()
	b.isRunning, b.isComplete = true, isComplete
	b.startTimerLocked()
	b.mutex.Unlock()
	for call := b.takeCall(); call != nil; call = b.takeCall() {
		b.connection.runCall(call, true)
	}
	b.connection.queue.flushFrames()
}

// takeCall closes the batch and returns nil if every call has started.
func (b *callBatch) takeCall() (call *serverCall) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.startedCount == len(b.calls) {
		if b.isClosed = true; b.timer != nil {
			b.timer.Stop()
		}
		return nil
	}
	call, b.calls[b.startedCount] = b.calls[b.startedCount], nil
	b.startedCount++
	b.connection.server.batchedCallCount.Add(-1)
	if b.isComplete {
		b.prerequisite.CompleteRequest(call.request)
	}
	return call
}

// separateCalls runs on the timer's goroutine.
func (b *callBatch) separateCalls() {
	b.connection.queue.flushFrames()
	for call := b.takeCall(); call != nil; call = b.takeCall() {
		if err := b.connection.submitCall(call); err != nil {
			b.connection.refuseCall(call, err)
		}
	}
}
