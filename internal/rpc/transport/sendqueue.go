package transport

import (
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/processor"
)

const (
	// maxDirectCallCount is the number of concurrent calls on a connection up to which each frame
	// is written at once. Above it, batching saves more than the goroutine handoff costs.
	maxDirectCallCount = 4
	// One write has at most maxWriteBytes, and fails after writeTimeout without progress.
	maxWriteBytes = 512 << 10
	writeTimeout  = time.Minute
	// maxDeferredBytes and one small frame fit in a buffer, as a direct write requires.
	maxDeferredBytes = minBufferBytes/2 + bufferSlackBytes
)

// flushMode selects who writes a frame if no write is in progress.
type flushMode uint8

const (
	// flushDirect tries one non-blocking write on the calling goroutine.
	flushDirect flushMode = iota
	// flushAsync starts the writer goroutine.
	flushAsync
	// flushBatched starts the writer goroutine, which first yields so that others can add frames.
	flushBatched
	// flushDeferred is flushDirect once maxDeferredBytes are queued, and otherwise leaves the frame to flushFrames.
	flushDeferred
	// flushShared is flushBatched after the deferral of the pacer, unless another frame is written first.
	flushShared
)

func selectFlushMode(concurrentCallCount int) flushMode {
	if concurrentCallCount <= maxDirectCallCount {
		return flushDirect
	}
	return flushBatched
}

// overflowPolicy selects what enqueue does while the queue is at its limit.
type overflowPolicy uint8

const (
	overflowFail overflowPolicy = iota
	overflowWait
	// overflowAccept is for empty control frames whose number is bounded by other means.
	overflowAccept
)

// sendQueue holds the encoded frames of one connection until they are written. All frames that
// arrive during one write share the next one. The writer goroutine exists only while there is data.
type sendQueue struct {
	limitBytes int
	lane       Lane
	writers    sync.WaitGroup
	pacer      *writePacer
	// firstWaiter is held by the frame that has waited longest for room.
	firstWaiter chan struct{}
	// responseBudget is nil unless the queue holds responses to another node.
	responseBudget *responseBudget
	// sharedBudget is nil unless the queue holds requests to another node.
	sharedBudget *sharedQueueBudget

	mutex   sync.Mutex
	hasRoom sync.Cond
	pending []*buffer
	// queuedBytes counts frames being encoded, pending or being written. It exceeds limitBytes by
	// at most one frame, plus control frames.
	queuedBytes int
	frameCount  uint64
	// releasedBytes counts the bytes that have ever left the queue.
	releasedBytes  uint64
	unwrittenCalls []unwrittenCall
	// isWriting grants exclusive use of the fields below. It is also true until start.
	isWriting bool
	isClosed  bool
	// deferralTimer is nil before the first deferral.
	deferralTimer *time.Timer

	socket      net.Conn
	direct      *directWriter // nil if socket has no non-blocking write
	records     *recordSocket // nil without TLS
	onError     func(error)
	batch       []*buffer
	vector      net.Buffers
	vectorArray [maxWriteBytes / minBufferBytes][]byte
}

func newSendQueue(limitBytes int, lane Lane) *sendQueue {
	queue := &sendQueue{limitBytes: limitBytes, lane: lane, pacer: newWritePacer(lane), firstWaiter: make(chan struct{}, 1), isWriting: true}
	queue.hasRoom.L = &queue.mutex
	return queue
}

// start begins writing to socket. After a failed write the queue calls onError and writes no more.
func (q *sendQueue) start(socket net.Conn, onError func(error)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.socket, q.onError = socket, onError
	if q.records = collectRecords(socket); q.records != nil {
		socket = q.records.Conn
	}
	if q.lane != LaneBulk {
		replaceBBR(socket)
	}
	q.direct = newDirectWriter(socket)
	q.handOverLocked(flushAsync, 0)
}

// close discards pending frames. The owner must close the socket, then call waitForWriter.
func (q *sendQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isClosed {
		q.sharedBudget.addBytes(-q.queuedBytes)
	}
	q.isClosed, q.pending = true, nil
	q.releaseWrittenCallsLocked()
	q.hasRoom.Broadcast()
}

func (q *sendQueue) waitForWriter() { q.writers.Wait() }

// waitForRoom blocks while the queue is at its limit. It returns the count of frames ever queued.
func (q *sendQueue) waitForRoom() (frameCount uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waitForRoomLocked()
	return q.frameCount
}

func (q *sendQueue) waitForRoomLocked() {
	for q.queuedBytes >= q.limitBytes && !q.isClosed {
		q.hasRoom.Wait()
	}
}

// enqueueControl queues a frame without a payload. It has no effect on a closed queue.
func (q *sendQueue) enqueueControl(kind frameKind, callID uint64) {
	_ = q.enqueue(frameHeader{kind: kind, callID: callID}, rawPayload(nil), 0, overflowAccept, flushDirect)
}

// enqueue encodes one frame, with a message of messageBytes. After an error nothing was queued.
func (q *sendQueue) enqueue(header frameHeader, message encoder, messageBytes int, policy overflowPolicy, mode flushMode) error {
	frameBytes := frameHeaderBytes + messageBytes
	q.mutex.Lock()
	if policy == overflowWait && q.queuedBytes >= q.limitBytes {
		q.mutex.Unlock()
		q.firstWaiter <- struct{}{}
		q.mutex.Lock()
		q.waitForRoomLocked()
		<-q.firstWaiter
	}
	var err error
	switch {
	case q.isClosed:
		err = errConnectionClosed
	case policy == overflowFail && q.queuedBytes >= q.limitBytes:
		err = errcode.New(errcode.Overloaded, "%d bytes are queued on the connection; the limit is %d", q.queuedBytes, q.limitBytes)
	case frameBytes <= minBufferBytes/2:
		err = q.appendSmallLocked(header, message, frameBytes)
	default:
		err = q.appendLargeLocked(header, message, frameBytes)
	}
	if err == nil {
		q.frameCount++
		countFrame(header, frameBytes)
		q.flushLocked(mode)
	}
	q.mutex.Unlock()
	return err
}

// appendSmallLocked encodes a frame behind the pending ones, in the same buffer if it fits.
func (q *sendQueue) appendSmallLocked(header frameHeader, message encoder, frameBytes int) error {
	last := len(q.pending) - 1
	if last < 0 || cap(q.pending[last].data)-len(q.pending[last].data) < frameBytes {
		q.pending = append(q.pending, acquireBuffer(minBufferBytes))
		last++
	}
	tail := q.pending[last]
	extended := tail.data[:len(tail.data)+frameBytes]
	if err := encodeFrame(extended[len(tail.data):], header, message, q.lane); err != nil {
		return err
	}
	tail.data = extended
	q.addQueuedBytesLocked(frameBytes)
	return nil
}

// appendLargeLocked encodes a frame into its own buffer, and releases the mutex meanwhile.
func (q *sendQueue) appendLargeLocked(header frameHeader, message encoder, frameBytes int) error {
	q.addQueuedBytesLocked(frameBytes)
	q.mutex.Unlock()
	encoded := acquireBuffer(frameBytes)
	encoded.data = encoded.data[:frameBytes]
	err := encodeFrame(encoded.data, header, message, q.lane)
	q.mutex.Lock()
	if err == nil && q.isClosed {
		err = errConnectionClosed
	}
	if err != nil {
		q.releaseBytesLocked(frameBytes)
		return err
	}
	q.pending = append(q.pending, encoded)
	return nil
}

func (q *sendQueue) addQueuedBytesLocked(difference int) {
	if q.queuedBytes += difference; !q.isClosed {
		q.sharedBudget.addBytes(difference)
	}
}

func (q *sendQueue) releaseBytesLocked(byteCount int) {
	q.addQueuedBytesLocked(-byteCount)
	q.releasedBytes += uint64(byteCount)
	q.releaseWrittenCallsLocked()
	q.hasRoom.Broadcast()
}

// flushFrames writes the frames that were queued with flushDeferred.
func (q *sendQueue) flushFrames() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.pending) > 0 {
		q.flushLocked(flushDirect)
	}
}

func (q *sendQueue) flushLocked(mode flushMode) {
	if q.isWriting || mode == flushDeferred && q.queuedBytes < maxDeferredBytes || mode == flushShared && q.deferFlushLocked() {
		return
	}
	if q.deferralTimer != nil {
		q.deferralTimer.Stop()
	}
	q.isWriting = true
	delay := q.pacer.reserveWrite()
	if delay == 0 && (mode == flushDirect || mode == flushDeferred) {
		q.writeDirectLocked()
	}
	q.handOverLocked(mode, delay)
}

// writeDirectLocked writes as much as the socket accepts without blocking if there is only one
// pending buffer, and releases the mutex meanwhile.
func (q *sendQueue) writeDirectLocked() (isComplete bool) {
	if q.direct == nil || len(q.pending) != 1 || q.pending[0].writtenBytes > 0 || len(q.pending[0].data) > maxWriteBytes {
		return false
	}
	head := q.pending[0]
	q.pending[0], q.pending = nil, q.pending[:0]
	q.mutex.Unlock()
	socketWriteCounts[q.lane].Add(1)
	if q.records == nil {
		head.writtenBytes = q.direct.write(head.data)
	} else {
		// A tls.Conn repeats its error, which the write of the remainder then reports.
		head.writtenBytes, _ = q.socket.Write(head.data)
		q.records.writeDirect(q.direct)
	}
	q.mutex.Lock()
	q.releaseBytesLocked(head.writtenBytes)
	if head.writtenBytes == len(head.data) {
		releaseBuffer(head)
		return true
	}
	if !q.isClosed {
		q.pending = slices.Insert(q.pending, 0, head)
	}
	return false
}

// handOverLocked passes isWriting to a new writer goroutine, or clears it if nothing is pending.
func (q *sendQueue) handOverLocked(mode flushMode, delay time.Duration) {
	if len(q.pending) == 0 && (q.isClosed || !q.records.hasUnsentRecords()) {
		q.isWriting = false
		return
	}
	q.writers.Add(1)
	go q.runWriter(mode, delay)
}

// runWriter writes until nothing is pending, for the first time after delay.
func (q *sendQueue) runWriter(mode flushMode, delay time.Duration) {
	defer q.writers.Done()
	if (mode == flushBatched || mode == flushShared) && delay == 0 {
		runtime.Gosched()
	}
	for hasMore := true; hasMore; {
		time.Sleep(delay)
		q.mutex.Lock()
		if q.batch = q.batch[:0]; !q.writeDirectLocked() {
			q.batch, q.pending = q.pending, q.batch
		}
		q.mutex.Unlock()
		if err := q.writeBatch(); err != nil {
			q.onError(fmt.Errorf("write: %w", err))
			return
		}
		q.mutex.Lock()
		if hasMore = len(q.pending) > 0; hasMore {
			delay = q.pacer.reserveWrite()
		}
		q.isWriting = hasMore
		q.mutex.Unlock()
	}
}

// writeBatch writes and releases the buffers of q.batch.
func (q *sendQueue) writeBatch() error {
	// An empty batch writes the records that a direct write has left.
	for remaining := q.batch; len(remaining) > 0 || q.records.hasUnsentRecords(); {
		completeCount, byteCount := q.fillVector(remaining)
		socketWriteCounts[q.lane].Add(1)
		if err := q.writeVector(q.socket, &q.vector); err != nil {
			return err
		}
		if err := q.records.flushRecords(q); err != nil {
			return err
		}
		for index, written := range remaining[:completeCount] {
			releaseBuffer(written)
			remaining[index] = nil
		}
		remaining = remaining[completeCount:]
		q.mutex.Lock()
		q.releaseBytesLocked(byteCount)
		q.mutex.Unlock()
		if q.lane == LaneBulk && byteCount >= processor.StepBytes {
			processor.Yield()
		}
	}
	return nil
}

// fillVector sets q.vector to the next bytes of buffers and marks them as written. It returns the
// number of buffers that are then complete, and the size of the vector.
func (q *sendQueue) fillVector(buffers []*buffer) (completeCount, byteCount int) {
	q.vector = q.vectorArray[:0]
	for completeCount < min(len(buffers), len(q.vectorArray)) && byteCount < maxWriteBytes {
		next := buffers[completeCount]
		length := min(len(next.data)-next.writtenBytes, maxWriteBytes-byteCount)
		q.vector = append(q.vector, next.data[next.writtenBytes:][:length])
		next.writtenBytes += length
		byteCount += length
		if next.writtenBytes == len(next.data) {
			completeCount++
		}
	}
	return completeCount, byteCount
}
