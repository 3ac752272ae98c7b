package transport

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// transferReportInterval is how long a server waits for payload bytes before it tells the caller.
	transferReportInterval = 50 * time.Millisecond
	// unqueuedCallID places a request that found the send queue full behind all others.
	unqueuedCallID = math.MaxUint64
)

// transferState sums the time that the two ends of a connection have waited for payload bytes that then arrived.
type transferState struct {
	requestTime, replyTime time.Duration
	// requestCallID is the call that last added to requestTime.
	requestCallID uint64
	// replyCallStart is the start of the call that last added to replyTime.
	replyCallStart time.Time
}

func (c *clientConnection) addRequestTime(callID uint64, duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.transfer.requestTime += duration
	c.transfer.requestCallID = callID
}

func (c *clientConnection) addReplyTime(progress payloadProgress) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.transfer.replyTime += progress.lastWait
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
	connection *clientConnection
	id         uint64
	startTime  time.Time
	seen       transferState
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
		if state.requestCallID <= call.id {
			duration += state.requestTime - call.seen.requestTime
		}
		if state.replyCallStart.Sub(call.startTime) <= maxHandlerTime {
			duration += state.replyTime - call.seen.replyTime
		}
		call.seen, longest = state, max(longest, duration)
	}
	return longest
}

// addCall replaces any earlier call on connection. A nil meter is allowed.
func (m *TransferMeter) addCall(connection *clientConnection, id uint64) {
	if m == nil {
		return
	}
	m.removeCall(connection)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.calls = append(m.calls, meteredCall{connection: connection, id: id, startTime: time.Now(), seen: connection.getTransferState()})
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
