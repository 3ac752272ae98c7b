package quire

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// checkInterval is the period at which a call checks its deadline and considers a hedge.
	checkInterval = 200 * time.Millisecond
	// Hedge delays of small requests, of 4 MiB transfers, and of commits that are costly to repeat.
	defaultHedgeDelay  = checkInterval
	transferHedgeDelay = 600 * time.Millisecond
	bulkHedgeDelay     = 2 * time.Second
	// busyHedgeFactor multiplies the hedge delay while the gateway completes other calls, so that
	// hedges do not add to an overload.
	busyHedgeFactor = 5

	minRetryBackoff = 5 * time.Millisecond
	maxRetryBackoff = 250 * time.Millisecond
	// maxReportedFailures limits the gateways that one error message names.
	maxReportedFailures = 3
)

// callOptions holds the parameters of invoke, and receives the state that it leaves.
type callOptions struct {
	// gateway receives the first attempt if it is usable. invoke sets it to the one that answered.
	gateway *gateway
	// hedgeDelay is the wait for the first hedge. 0 means defaultHedgeDelay.
	hedgeDelay time.Duration
	// serverWait is how long the request lets the gateway wait. It counts toward neither the timeout
	// nor, while the gateway's connection is healthy, the hedge delay.
	serverWait time.Duration
	// progress, if set, counts the completed calls of a transfer. Each one restarts the timeout.
	progress *atomic.Uint64
	// isDecision marks a request that logs a decision: outcome_unknown and internal are resent.
	isDecision bool
	// hasUnknownEffect is set by invoke if a failed attempt may have taken effect.
	hasUnknownEffect bool
}

// sendFunc sends one attempt. The Call method of a transport.Method has this type.
type sendFunc[Request, Response any] func(context.Context, *transport.Peer, *Request) (*Response, error)

// attemptRecord is the history of one call at one gateway.
type attemptRecord struct {
	gateway    *gateway
	isInFlight bool
	err        error
}

// call is one idempotent request with failover and hedging. The first chain of attempts runs on the
// caller's goroutine, so a call that is answered within checkInterval starts no goroutine. Each
// hedge is another chain, on the goroutine of the timer. The first final reply ends all chains.
type call[Request, Response any] struct {
	client  *Client
	ctx     context.Context
	cancel  context.CancelFunc
	send    sendFunc[Request, Response]
	request *Request
	hedges  sync.WaitGroup

	mutex   sync.Mutex
	options callOptions
	timer   *time.Timer
	// records is ordered by the start of each gateway's latest attempt.
	records       []attemptRecord
	inlineRecords [1]attemptRecord
	deadline      time.Time
	hedgeTime     time.Time
	// The values of options.progress and of the newest gateway's successCount at the last check.
	seenProgress, seenSuccessCount uint64
	response                       *Response
	finalErr                       error
}

// invoke sends request until a gateway gives a final reply, Config.Timeout passes or ctx ends. Its
// error is an *Error. No attempt is in flight when it returns.
func invoke[Request, Response any](ctx context.Context, client *Client, options *callOptions, send sendFunc[Request, Response], request *Request) (*Response, error) {
	if client.isClosed() {
		return nil, newClientClosedError()
	}
	if ctx.Err() != nil {
		return nil, newContextError(ctx)
	}
	c := &call[Request, Response]{client: client, send: send, request: request, options: *options}
	c.ctx, c.cancel = context.WithCancel(ctx)
	c.options.hedgeDelay = cmp.Or(options.hedgeDelay, defaultHedgeDelay)
	c.records = c.inlineRecords[:0]
	now := time.Now()
	c.deadline, c.hedgeTime = now.Add(client.timeout+options.serverWait), now
	if options.progress != nil {
		c.seenProgress = options.progress.Load()
	}
	first := client.gateways.pickFirst(options.gateway)

	c.mutex.Lock()
	c.beginAttempt(first)
	c.timer = time.AfterFunc(min(checkInterval, client.timeout), c.checkProgress)
	c.mutex.Unlock()

	c.runAttempts(first)

	c.mutex.Lock()
	c.cancel()
	c.timer.Stop()
	c.mutex.Unlock()
	c.hedges.Wait()

	options.hasUnknownEffect = c.options.hasUnknownEffect
	if c.response == nil {
		return nil, c.buildError(ctx)
	}
	options.gateway = c.options.gateway
	if options.progress != nil {
		options.progress.Add(1)
	}
	return c.response, nil
}

// runAttempts is one chain of attempts, the first of which is at target. It returns once c.ctx has
// ended or the client is closed.
func (c *call[Request, Response]) runAttempts(target *gateway) {
	for backoff := time.Duration(0); ; backoff = min(max(2*backoff, minRetryBackoff), maxRetryBackoff) {
		isStaying := false
		if target != nil {
			response, err := c.send(c.ctx, target.peer, c.request)
			if isFinal := c.endAttempt(target, response, err); isFinal {
				return
			}
			if errcode.Has(err, errcode.Overloaded) {
				backoff = max(backoff, minRetryBackoff)
				// The other gateways would only pass the excess on to this node, at a higher cost.
				isStaying = target == c.client.gateways.list.Load().forTransactions
			}
		}
		if !lifetime.Sleep(c.ctx, addJitter(backoff)) || c.client.isClosed() {
			return
		}
		c.mutex.Lock()
		if isStaying && !c.records[c.findRecord(target)].isInFlight {
			c.beginAttempt(target)
		} else {
			target = c.beginNextAttempt()
		}
		c.mutex.Unlock()
	}
}

func (c *call[Request, Response]) findRecord(target *gateway) int {
	return slices.IndexFunc(c.records, func(record attemptRecord) bool { return record.gateway == target })
}

// beginAttempt requires c.mutex.
func (c *call[Request, Response]) beginAttempt(target *gateway) {
	record := attemptRecord{gateway: target, isInFlight: true}
	if index := c.findRecord(target); index >= 0 {
		record.err = c.records[index].err
		c.records = slices.Delete(c.records, index, index+1)
	}
	c.records = append(c.records, record)
	c.seenSuccessCount = target.successCount.Load()
}

// beginNextAttempt chooses the best gateway that the call has not tried, or else the least recently
// tried one, with healthy ones first. It returns nil if every gateway has an attempt in flight. It
// requires c.mutex.
func (c *call[Request, Response]) beginNextAttempt() *gateway {
	gateways := c.client.gateways
	target := gateways.pickBest(func(candidate *gateway) bool { return c.findRecord(candidate) < 0 })
	switch {
	case target == nil:
	case !target.isCommitGateway():
		if !c.mayUseOtherMember() {
			target = nil
		}
	case len(c.records) >= commitGatewayAttemptCount && c.records[len(c.records)-1].gateway.isCommitGateway() && c.mayUseOtherMember():
		target = cmp.Or(gateways.pickBest(func(candidate *gateway) bool {
			return candidate.getRank() == rankOther && c.findRecord(candidate) < 0
		}), target)
	}
	for _, record := range c.records {
		if !record.isInFlight && (target == nil || !target.peer.IsHealthy() && record.gateway.peer.IsHealthy()) {
			target = record.gateway
		}
	}
	if target != nil {
		c.beginAttempt(target)
	}
	return target
}

// mayUseOtherMember reports whether the next attempt may go to a member that is no commit gateway.
// While commit gateways are reachable and refuse, the fault is almost always the cluster's, and the
// load of all calls on hundreds of members would flood the leader. It requires c.mutex.
func (c *call[Request, Response]) mayUseOtherMember() bool {
	hasReachableGateway := false
	for _, record := range c.records {
		if record.gateway.isCommitGateway() && record.gateway.peer.IsHealthy() {
			if errcode.Has(record.err, errcode.Overloaded) {
				return false
			}
			hasReachableGateway = true
		}
	}
	return !hasReachableGateway || c.client.gateways.admitOtherMemberAttempt()
}

// endAttempt records a reply and reports whether the chain is over.
func (c *call[Request, Response]) endAttempt(target *gateway, response *Response, err error) (isFinal bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := c.findRecord(target)
	record := &c.records[index]
	record.isInFlight = false
	if err == nil {
		target.successCount.Add(1)
		if c.response == nil {
			c.response, c.options.gateway = response, target
			c.avoidGateways(c.records[:index])
			if index > 0 && !target.isCommitGateway() {
				c.client.gateways.fallback.Store(target)
			}
			c.cancel()
		}
		return true
	}
	code := errcode.From(err).Code
	isUnknown := errors.Is(err, transport.ErrNoReply) || code == errcode.OutcomeUnknown || code == errcode.Internal
	c.options.hasUnknownEffect = c.options.hasUnknownEffect || isUnknown
	if c.ctx.Err() != nil {
		return true
	}
	record.err = err
	if code == errcode.Unavailable || code == errcode.Overloaded || isUnknown && c.options.isDecision {
		c.client.gateways.requestRefresh()
		return false
	}
	c.finalErr = err
	c.cancel()
	return true
}

// avoidGateways takes the gateways that were tried before the one that answered. Only that
// comparison counts against a gateway: when all of them fail, the fault is the cluster's.
func (c *call[Request, Response]) avoidGateways(records []attemptRecord) {
	for _, record := range records {
		if !errcode.Has(record.err, errcode.Overloaded) {
			c.client.avoidGateway(record.gateway)
		}
	}
}

// checkProgress runs on the timer's goroutine, and continues as a hedge if one is due.
func (c *call[Request, Response]) checkProgress() {
	if target := c.beginHedge(); target != nil {
		defer c.hedges.Done()
		c.runAttempts(target)
	}
}

// beginHedge enforces the deadline, and returns the gateway of a new hedge or nil.
func (c *call[Request, Response]) beginHedge() *gateway {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return nil
	}
	now := time.Now()
	if progress := c.options.progress; progress != nil && progress.Load() != c.seenProgress {
		c.seenProgress, c.deadline = progress.Load(), now.Add(c.client.timeout)
	}
	if !now.Before(c.deadline) {
		c.cancel()
		return nil
	}
	c.timer.Reset(min(checkInterval, c.deadline.Sub(now)))
	if !c.isHedgeDue(now) {
		return nil
	}
	target := c.beginNextAttempt()
	if target != nil {
		c.hedges.Add(1)
		// Doubling bounds the chains of one call by the logarithm of the timeout.
		c.hedgeTime, c.options.hedgeDelay = now, 2*c.options.hedgeDelay
	}
	return target
}

// isHedgeDue reports whether the newest attempt has stalled. It requires c.mutex.
func (c *call[Request, Response]) isHedgeDue(now time.Time) bool {
	newest := c.records[len(c.records)-1]
	successCount := newest.gateway.successCount.Load()
	isBusy := successCount != c.seenSuccessCount
	c.seenSuccessCount = successCount
	switch elapsed := now.Sub(c.hedgeTime); {
	case !newest.isInFlight:
		return false
	case isBusy:
		return elapsed >= c.options.serverWait+busyHedgeFactor*c.options.hedgeDelay
	default:
		return elapsed >= c.options.serverWait+c.options.hedgeDelay || !newest.gateway.peer.IsHealthy() && elapsed >= c.options.hedgeDelay/4
	}
}

// buildError explains a call without a response. ctx is the caller's context.
func (c *call[Request, Response]) buildError(ctx context.Context) *Error {
	if c.finalErr != nil {
		return convertError(c.finalErr)
	}
	if c.client.isClosed() {
		return newClientClosedError()
	}
	failure := newError(CodeUnavailable, "no progress within the timeout of %v", c.client.timeout)
	if ctx.Err() != nil {
		failure = newContextError(ctx)
	}
	var details []string
	for _, record := range c.records[max(0, len(c.records)-maxReportedFailures):] {
		detail := "no reply"
		if record.err != nil {
			detail = errcode.From(record.err).Message
		}
		if errcode.Has(record.err, errcode.Overloaded) {
			failure.Code = CodeOverloaded
		}
		details = append(details, fmt.Sprintf("%s: %s", record.gateway.address, detail))
	}
	failure.Message += " (" + strings.Join(details, "; ") + ")"
	return failure
}
