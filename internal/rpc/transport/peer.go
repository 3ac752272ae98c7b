package transport

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/base/tracing"
)

const (
	minDialBackoff = 10 * time.Millisecond
	maxDialBackoff = 250 * time.Millisecond
)

// Peer is the set of connections to one Target. It is safe for concurrent use.
type Peer struct {
	pool   *Pool
	target Target
	local  *Server // nil unless calls short-circuit

	// connections and dialFailure are written under mutex and read without it.
	connections [laneCount]atomic.Pointer[clientConnection]
	dialFailure atomic.Pointer[dialFailure]
	// support is nil before the first handshake with a node.
	support atomic.Pointer[release.Support]
	// isInDemand records that a caller asked for the peer while it was silent or being dialed.
	isInDemand atomic.Bool
	suspicion  suspicionState

	mutex sync.Mutex
	// probeDeadline is when the pool stops redialing a silent peer that nobody has asked for.
	probeDeadline time.Time
	// retiredConnections take no new calls.
	retiredConnections []*clientConnection
}

// dialFailure is the result of the last dial, if it failed.
type dialFailure struct {
	err       error
	backoff   time.Duration
	retryTime time.Time
}

// GetTarget returns the target that was passed to GetPeer.
func (p *Peer) GetTarget() Target { return p.target }

// IsHealthy reports whether a call is likely to be answered. It is false during the backoff after a
// failed dial, and from about 1 s of silence until the peer answers again. The pool probes a silent
// peer in the background, so callers need not.
func (p *Peer) IsHealthy() bool {
	if p.local != nil {
		return p.local.checkLocalTarget(p.target) == nil
	}
	for lane := range p.connections {
		if connection := p.connections[lane].Load(); connection != nil && connection.isSilent.Load() {
			p.isInDemand.Store(true)
			return false
		}
	}
	return p.checkDialAllowed() == nil
}

// CheckPortClosed reports whether the peer's host has just refused a connection. Otherwise it starts to
// connect if necessary, so that a later call knows.
func (p *Peer) CheckPortClosed() bool {
	if failure := p.dialFailure.Load(); failure != nil && time.Since(failure.retryTime) < maxDialBackoff && errors.Is(failure.err, syscall.ECONNREFUSED) {
		return true
	}
	if p.local == nil {
		_, _ = p.getConnection(LaneConsensus)
	}
	return false
}

func (p *Peer) checkDialAllowed() error {
	if p.target.Address == "" {
		return errNoAddress
	}
	if p.pool.isClosed.Load() {
		return errPoolClosed
	}
	if failure := p.dialFailure.Load(); failure != nil && time.Now().Before(failure.retryTime) {
		return failure.err
	}
	return nil
}

// call returns the encoded response.
func (p *Peer) call(ctx context.Context, method methodInfo, request encoder) ([]byte, error) {
	requestBytes := request.SizeVT()
	if requestBytes > MaxMessageBytes {
		return nil, newTooLargeError(method.name+" request", requestBytes)
	}
	var call *outgoingCall
	var sendTime time.Time
	trace := tracing.GetTrace(ctx)
	if trace != nil {
		sendTime = time.Now()
	}
	meter, _ := ctx.Value(transferMeterKey{}).(*TransferMeter)
	err := p.useConnection(method.lane, func(connection *clientConnection) (err error) {
		if err = connection.waitUntilDialed(ctx); err == nil {
			err = connection.checkCall(method)
		}
		if err == nil {
			payload, payloadBytes := connection.addTrailer(ctx, trace, request, requestBytes)
			call, err = connection.startCallWithinBudget(ctx, method, payload, payloadBytes)
			// A request that finds the send queue full stays metered, since its retry waits for the link.
			meter.addCall(connection)
		}
		return err
	})
	if err != nil {
		p.recordCall(trace, method, sendTime, nil, nil)
		return nil, newNotSentError(method.name, p.target, err).withContextError(ctx.Err())
	}
	defer meter.removeCall(call.connection)
	result := call.waitForReply(ctx)
	p.recordCall(trace, method, sendTime, call.connection, result.report)
	switch reply, err := result.reply, result.err; {
	case err != nil:
		if ctx.Value(retireOnCancelKey{}) != nil {
			call.connection.retireConnection()
		}
		return nil, newNoReplyError(method.name, p.target, err).withContextError(ctx.Err())
	case reply.kind == kindResponse:
		return reply.payload, nil
	case reply.kind == kindRefusal:
		return nil, newNotSentError(method.name, p.target, decodeError(reply.payload))
	default:
		coded := decodeError(reply.payload)
		coded.IsRecent = reply.methodID == errorFlagLastingRecent
		coded.IsLasting = reply.methodID == errorFlagLasting || coded.IsRecent
		return nil, coded
	}
}

func (p *Peer) send(method methodInfo, request encoder) error {
	requestBytes := request.SizeVT()
	if requestBytes > MaxMessageBytes {
		return newTooLargeError(method.name+" request", requestBytes)
	}
	err := p.useConnection(method.lane, func(connection *clientConnection) error {
		return connection.sendOneWay(method, request, requestBytes)
	})
	if err != nil {
		return newNotSentError(method.name, p.target, err)
	}
	return nil
}

// useConnection runs enqueue on the lane's connection. If that connection closed before anything
// was queued, for example for being idle, it runs enqueue once more on a new one.
func (p *Peer) useConnection(lane Lane, enqueue func(*clientConnection) error) error {
	for isRetry := false; ; isRetry = true {
		connection, err := p.getConnection(lane)
		if err != nil {
			return err
		}
		if err = enqueue(connection); err == nil || isRetry || !errors.Is(err, errConnectionClosed) {
			return err
		}
	}
}

// getConnection returns the lane's connection, which may still be dialing.
func (p *Peer) getConnection(lane Lane) (*clientConnection, error) {
	if connection := p.connections[lane].Load(); connection != nil && connection.isEstablished.Load() {
		return connection, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isInDemand.Store(true)
	if connection := p.connections[lane].Load(); connection != nil {
		return connection, nil
	}
	if err := p.checkDialAllowed(); err != nil {
		return nil, err
	}
	return p.startConnectionLocked(lane, false), nil
}

func (p *Peer) startConnectionLocked(lane Lane, isProbe bool) *clientConnection {
	ctx, cancelDial := context.WithCancel(context.Background())
	connection := newClientConnection(p, lane, cancelDial, isProbe)
	p.connections[lane].Store(connection)
	p.pool.goroutines.Go(func() { connection.run(ctx) })
	return connection
}

// removeConnection detaches a closing connection. One that timed out is replaced by a probe, which
// counts as silent until its handshake succeeds.
func (p *Peer) removeConnection(connection *clientConnection, cause error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if connection.isRetired {
		p.retiredConnections = slices.DeleteFunc(p.retiredConnections, func(retired *clientConnection) bool { return retired == connection })
		return
	}
	now, wasEstablished := time.Now(), connection.isEstablished.Load()
	if !wasEstablished {
		p.recordDialFailureLocked(now, cause)
	}
	if p.isInDemand.Swap(false) || wasEstablished {
		p.probeDeadline = now.Add(idleTimeout)
	}
	if errors.Is(cause, errSilent) && now.Before(p.probeDeadline) && !p.pool.isClosed.Load() {
		p.startConnectionLocked(connection.lane, true)
	} else {
		p.connections[connection.lane].Store(nil)
	}
}

// recordDialFailureLocked doubles the backoff, once for all lanes that were dialing concurrently.
func (p *Peer) recordDialFailureLocked(now time.Time, cause error) {
	backoff := minDialBackoff
	if previous := p.dialFailure.Load(); previous != nil {
		if now.Before(previous.retryTime) {
			return
		}
		backoff = min(2*previous.backoff, maxDialBackoff)
	}
	p.dialFailure.Store(&dialFailure{err: cause, backoff: backoff, retryTime: now.Add(backoff)})
}

func (p *Peer) recordDialSuccess() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dialFailure.Store(nil)
}

// appendConnections takes the mutex, so that it sees every connection begun before Pool.Close.
func (p *Peer) appendConnections(connections []*clientConnection) []*clientConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for lane := range p.connections {
		if connection := p.connections[lane].Load(); connection != nil {
			connections = append(connections, connection)
		}
	}
	return append(connections, p.retiredConnections...)
}
