package transport

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	// transferReportInterval is how long a server waits for payload bytes before it tells the caller.
	transferReportInterval = 50 * time.Millisecond
	// maxEncodingTime is how much later a request may start and still be queued first.
	maxEncodingTime = 2 * time.Second
)

// transferState sums the time that the two ends of a connection have waited for payload bytes that then arrived.
type transferState struct {
	requestTime, replyTime time.Duration
	byteCount              uint64
	// The starts of the calls that last added to requestTime and replyTime.
	requestCallStart, replyCallStart time.Time
}

func (c *clientConnection) addRequestTime(callID uint64, duration time.Duration, byteCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.transfer.requestTime += duration
	c.transfer.byteCount += byteCount
	if call := c.calls[callID]; call != nil {
		c.transfer.requestCallStart = call.startTime
	}
}

func (c *clientConnection) addReplyTime(progress payloadProgress) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.transfer.replyTime += progress.lastWait
	c.transfer.byteCount += uint64(progress.lastBytes)
	if call := c.calls[progress.callID]; call != nil {
		c.transfer.replyCallStart = call.startTime
	}
}

func (c *clientConnection) getTransferState() transferState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.transfer
}

// TransferMeter is a context that measures how long the calls under it are delayed by the bandwidth of
// their connections. That distinguishes a slow link from a stalled server.
type TransferMeter struct {
	context.Context

	mutex sync.Mutex
	calls []meteredCall
}

type meteredCall struct {
	connection       *clientConnection
	startTime        time.Time
	seen             transferState
	initialByteCount uint64
}

type transferMeterKey struct{}

// Value implements context.Context.
func (m *TransferMeter) Value(key any) any {
	if key == (transferMeterKey{}) {
		return m
	}
	return m.Context.Value(key)
}

// TakeTransferTime returns the time since its last call during which an outstanding request, its reply or a
// frame ahead of them was arriving. The reply of a call that began over maxHandlerTime later is not ahead.
func (m *TransferMeter) TakeTransferTime(maxHandlerTime time.Duration) (longest time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range m.calls {
		call := &m.calls[index]
		state := call.connection.getTransferState()
		var duration time.Duration
		if state.requestCallStart.Sub(call.startTime) <= maxEncodingTime {
			duration += state.requestTime - call.seen.requestTime
		}
		if state.replyCallStart.Sub(call.startTime) <= maxHandlerTime {
			duration += state.replyTime - call.seen.replyTime
		}
		call.seen, longest = state, max(longest, duration)
	}
	return longest
}

// WithTransferTimeout returns a context that ends after timeout, with context.DeadlineExceeded as its cause. At each
// expiry it is extended by twice the transfer time of its calls, at most by timeout, and to maxTimeout in total.
func WithTransferTimeout(parent context.Context, timeout, maxTimeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	meter, deadline := &TransferMeter{Context: ctx}, time.Now().Add(maxTimeout)
	timer := time.AfterFunc(timeout, func() {
		defer cancel(context.DeadlineExceeded)
		for {
			extension := min(2*meter.TakeTransferTime(timeout), timeout, time.Until(deadline))
			if extension <= 0 || !lifetime.Sleep(ctx, extension) {
				return
			}
		}
	})
	return meter, func() {
		timer.Stop()
		cancel(nil)
	}
}

// GetTransferredBytes returns the payload bytes, in both directions, that the connection of the outstanding call
// to peer has carried since that call began, or 0.
func (m *TransferMeter) GetTransferredBytes(peer *Peer) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, call := range m.calls {
		if call.connection.peer == peer {
			return call.connection.getTransferState().byteCount - call.initialByteCount
		}
	}
	return 0
}

// addCall replaces any earlier call on connection. A nil meter is allowed.
func (m *TransferMeter) addCall(connection *clientConnection) {
	if m == nil {
		return
	}
	m.removeCall(connection)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := connection.getTransferState()
	m.calls = append(m.calls, meteredCall{connection: connection, startTime: time.Now(), seen: state, initialByteCount: state.byteCount})
}

// removeCall allows a nil meter.
func (m *TransferMeter) removeCall(connection *clientConnection) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.calls = slices.DeleteFunc(m.calls, func(call meteredCall) bool { return call.connection == connection })
}
