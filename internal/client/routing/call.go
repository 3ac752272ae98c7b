package routing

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
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// checkInterval is the period at which a call checks its deadline and considers a hedge.
	// A call with a default hedge delay checks every earlyCheckInterval during the first earlyCheckDuration.
	checkInterval      = 200 * time.Millisecond
	earlyCheckInterval = 50 * time.Millisecond
	earlyCheckDuration = 2 * checkInterval
	defaultHedgeDelay  = checkInterval
	// A call that no other has overtaken is hedged only after lateFactor times the median.
	lateFactor = 4
	// TransferHedgeDelay is the hedge delay of a 4 MiB transfer.
	TransferHedgeDelay = 600 * time.Millisecond
	// BulkHedgeDelay is the hedge delay of a commit that is costly to repeat.
	BulkHedgeDelay = 2 * time.Second
	// busyHedgeFactor multiplies the hedge delay while the gateway completes other calls, so that
	// hedges do not add to an overload.
	busyHedgeFactor = 5
	// transferTimeFactor covers the unmeasured gaps between the frames of a saturated connection.
	transferTimeFactor = 2
	// maxTransferGap is the longest interval between the packets of a slow transfer that causes no hedge.
	maxTransferGap = 2 * time.Second

	minRetryBackoff    = 5 * time.Millisecond
	maxRetryBackoff    = 250 * time.Millisecond
	maxCostlyLossCount = 2
	// maxReportedFailures limits the gateways that one error message names.
	maxReportedFailures = 3
)

// Options holds the parameters of Call, and receives the state that it leaves.
type Options struct {
	// Gateway receives the first attempt if it is usable. Call sets it to the one that answered.
	Gateway *Gateway
	// Kind selects the latency estimate of the first gateway that the call updates.
	Kind CallKind
	// HedgeDelay is the wait for the first hedge. 0 means defaultHedgeDelay. It grows while all nodes are slow.
	HedgeDelay time.Duration
	// ServerWait is how long the request lets the gateway wait. It counts toward neither the timeout
	// nor, while the gateway's connection is healthy, the hedge delay.
	ServerWait time.Duration
	// Progress, if set, counts the completed calls of a transfer. Each one restarts the timeout.
	Progress *atomic.Uint64
	// IsDecision marks a request that logs a decision: outcome_unknown and internal are resent.
	IsDecision bool
	// IsCostly ends the call once maxCostlyLossCount connections have failed under its request.
	IsCostly bool
	// HedgesEarly marks a call with a Kind that is cheap to repeat elsewhere. For KindReplica, that is at a replica of Folder.
	HedgesEarly bool
	Folder      string
	// HasUnknownEffect is set by Call if a failed attempt may have taken effect.
	HasUnknownEffect bool
	// IsCongested is set by Call if it timed out at nodes that are reachable and report no lasting outage.
	IsCongested bool
	// WasOverloaded is set by Call if a node refused an attempt for its load.
	WasOverloaded bool
	// IsOverloadLasting is set by Call if it ended without a retry at an overload that no other gateway would avoid.
	IsOverloadLasting bool
	// TransferTime is set by Call to the time for which the bandwidth of a link delayed it.
	TransferTime time.Duration
}

// SendFunc sends one attempt. The Call method of a transport.Method has this type.
type SendFunc[Request, Response any] func(context.Context, *transport.Peer, *Request) (*Response, error)

// attemptRecord is the history of one call at one gateway.
type attemptRecord struct {
	gateway    *Gateway
	isInFlight bool
	err        error
	startTime  time.Time
	// successCount is that of gateway when the call last began an attempt at another one.
	successCount uint64
}

// call is one idempotent request with failover and hedging. The first chain of attempts runs on the
// caller's goroutine, so a call that is answered within earlyCheckInterval starts no goroutine. Each
// hedge is another chain, on the goroutine of the timer. The first final reply ends all chains.
type call[Request, Response any] struct {
	router  *Router
	ctx     context.Context
	cancel  context.CancelFunc
	send    SendFunc[Request, Response]
	request *Request
	hedges  sync.WaitGroup
	meter   transport.TransferMeter

	mutex   sync.Mutex
	options Options
	timer   *time.Timer
	// records is ordered by the start of each gateway's latest attempt.
	records       []attemptRecord
	inlineRecords [1]attemptRecord
	deadline      time.Time
	hedgeTime     time.Time
	// earlyCheckEndTime is zero for a call without early checks.
	earlyCheckEndTime time.Time
	// earlyCheckTime is zero once no early hedge can follow, and pingTime while the call awaits no ping.
	earlyCheckTime, pingTime time.Time
	// earlyTarget is the gateway of the early hedge, or nil.
	earlyTarget *Gateway
	// transferTime is the total by which flowing bytes have postponed hedgeTime.
	transferTime     time.Duration
	hasTrialInFlight bool
	// lastingRefusalTime is when a gateway last began to give lasting refusals, or zero.
	lastingRefusalTime time.Time
	lossCount          int
	// The values of options.Progress and of the newest gateway's successCount at the last check.
	seenProgress, seenSuccessCount uint64
	// busyTime is the last check at which seenSuccessCount changed.
	busyTime time.Time
	response *Response
	finalErr error
}

// Call sends request until a gateway gives a final reply, Config.Timeout passes or ctx ends. Its
// error holds an *errcode.Error and the error of an ended ctx.
// No attempt is in flight when it returns.
func Call[Request, Response any](ctx context.Context, router *Router, options *Options, send SendFunc[Request, Response], request *Request) (*Response, error) {
	if router.IsClosed() {
		return nil, ErrClosed
	}
	if ctx.Err() != nil {
		return nil, errors.Join(errcode.New(errcode.Unavailable, "%v", ctx.Err()), ctx.Err())
	}
	c := &call[Request, Response]{router: router, send: send, request: request, options: *options}
	c.meter.Context, c.options.WasOverloaded = ctx, false
	c.ctx, c.cancel = context.WithCancel(&c.meter)
	c.options.HedgeDelay = max(options.HedgeDelay, defaultHedgeDelay, lateFactor*router.policies[options.Kind].GetMedian())
	c.records = c.inlineRecords[:0]
	now := time.Now()
	c.deadline, c.hedgeTime = now.Add(router.timeout+options.ServerWait), now
	if options.Progress != nil {
		c.seenProgress = options.Progress.Load()
	}
	if options.HedgeDelay == 0 && options.ServerWait <= earlyCheckDuration {
		c.earlyCheckEndTime = now.Add(earlyCheckDuration)
	}
	if options.HedgesEarly {
		c.earlyCheckTime = now.Add(router.getPingDelay(options.Kind))
	}
	first := router.pickFirst(options.Gateway)

	c.mutex.Lock()
	c.beginAttempt(first)
	c.timer = time.AfterFunc(min(c.getCheckInterval(now), router.timeout), c.checkProgress)
	c.mutex.Unlock()

	c.measureAttempts(first, options.Kind)

	c.mutex.Lock()
	c.cancel()
	c.timer.Stop()
	c.mutex.Unlock()
	c.hedges.Wait()

	options.HasUnknownEffect, options.WasOverloaded, options.TransferTime = c.options.HasUnknownEffect, c.options.WasOverloaded, c.transferTime
	if c.response == nil {
		options.IsOverloadLasting = errcode.Has(c.finalErr, errcode.Overloaded)
		options.IsCongested = ctx.Err() == nil && c.isCongested()
		return nil, c.buildError(ctx)
	}
	options.Gateway = c.options.Gateway
	if options.Progress != nil {
		options.Progress.Add(1)
	}
	return c.response, nil
}

// runAttempts is one chain of attempts, the first of which is at target. It returns once c.ctx has
// ended or the client is closed.
func (c *call[Request, Response]) runAttempts(target *Gateway) {
	for backoff, hasPaid := time.Duration(0), false; ; backoff = min(max(2*backoff, minRetryBackoff), maxRetryBackoff) {
		var err error
		if target != nil {
			var response *Response
			response, err = c.send(c.ctx, target.peer, c.request)
			if err == nil && hasPaid {
				c.router.Budget.RefundAttempt()
			}
			if isFinal := c.endAttempt(target, response, err); isFinal {
				return
			}
		}
		isOverloaded := errcode.Has(err, errcode.Overloaded)
		if isOverloaded {
			backoff = max(backoff, minRetryBackoff)
		}
		var failover *Gateway
		failover, hasPaid = c.waitForRetry(backoff, err)
		if c.ctx.Err() != nil || c.router.IsClosed() {
			return
		}
		c.mutex.Lock()
		if c.isGivingUp(time.Now()) {
			if !slices.ContainsFunc(c.records, func(record attemptRecord) bool { return record.isInFlight }) {
				c.cancel()
			}
			c.mutex.Unlock()
			<-c.ctx.Done()
			return
		}
		if failover != nil && c.findRecord(failover) < 0 {
			target = failover
			c.beginAttempt(target)
		} else {
			target = c.beginNextAttempt()
		}
		c.mutex.Unlock()
	}
}

// waitForRetry returns when the call has ended, or may follow an attempt that has failed with err. hasPaid reports
// that the budget has paid for that. While the budget is empty, the next attempt must go to failover.
func (c *call[Request, Response]) waitForRetry(backoff time.Duration, err error) (failover *Gateway, hasPaid bool) {
	defer tracing.StartSpan(c.ctx, "client.retry").End()
	isOverloaded := errcode.Has(err, errcode.Overloaded)
	for ; ; backoff = min(max(4*backoff, minRetryBackoff), maxRetryBackoff) {
		// A node that cannot be reached has done no work, so only the repetition of a reply adds load.
		if backoff > 0 && !lifetime.Sleep(c.ctx, lifetime.AddJitter(backoff)) || c.ctx.Err() != nil || c.router.IsClosed() || !isOverloaded && !isReply(err) {
			return nil, false
		}
		if c.router.Budget.TakeAttempt() {
			return nil, true
		}
		if failover, isGivingUp := c.pickFailover(isOverloaded); failover != nil || isGivingUp {
			return failover, false
		}
	}
}

// pickFailover returns an untried commit gateway without a recent overload, if the fault may be that of one gateway alone.
func (c *call[Request, Response]) pickFailover(isOverloaded bool) (failover *Gateway, isGivingUp bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isOverloaded || len(c.records) == 1 {
		failover = c.router.pickBest(func(candidate *Gateway) bool {
			return candidate.getRank() == rankCommitGateway && !candidate.hasRecentOverload() && c.findRecord(candidate) < 0
		})
	}
	return failover, c.isGivingUp(time.Now())
}

func (c *call[Request, Response]) findRecord(target *Gateway) int {
	return slices.IndexFunc(c.records, func(record attemptRecord) bool { return record.gateway == target })
}

// beginAttempt requires c.mutex.
func (c *call[Request, Response]) beginAttempt(target *Gateway) {
	record := attemptRecord{gateway: target, isInFlight: true, startTime: time.Now()}
	if index := c.findRecord(target); index >= 0 {
		record.err = c.records[index].err
		c.records = slices.Delete(c.records, index, index+1)
	}
	for index := range c.records {
		c.records[index].successCount = c.records[index].gateway.successCount.Load()
	}
	c.records = append(c.records, record)
	c.seenSuccessCount, c.busyTime = target.successCount.Load(), time.Time{}
}

// beginNextAttempt chooses the best gateway that the call has not tried, or else the least recently
// tried one, with healthy ones first. It returns nil if no gateway is eligible. It
// requires c.mutex.
func (c *call[Request, Response]) beginNextAttempt() *Gateway {
	gateways := c.router
	target := gateways.pickBest(func(candidate *Gateway) bool { return c.findRecord(candidate) < 0 })
	switch {
	case target == nil:
	case !target.isCommitGateway():
		if !c.mayUseOtherMember() {
			target = nil
		}
	case len(c.records) >= commitGatewayAttemptCount && c.records[len(c.records)-1].gateway.isCommitGateway() && c.mayUseOtherMember():
		target = cmp.Or(gateways.pickBest(func(candidate *Gateway) bool {
			return candidate.getRank() == rankOther && c.findRecord(candidate) < 0
		}), target)
	}
	// A retry after a lasting refusal could outlast the other attempts, and delay the error of the call.
	awaitsReply := slices.ContainsFunc(c.records, func(record attemptRecord) bool { return record.isInFlight && record.gateway.peer.IsHealthy() })
	for _, record := range c.records {
		if awaitsReply && c.router.isLasting(record.err) {
			continue
		}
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
	if c.router.hasAnsweringCommitGateway() && !c.isRefusedByAllCommitGateways() {
		return false
	}
	hasReachableGateway := false
	for _, record := range c.records {
		if record.gateway.isCommitGateway() && record.gateway.peer.IsHealthy() {
			if errcode.Has(record.err, errcode.Overloaded) {
				return false
			}
			hasReachableGateway = true
		}
	}
	return !hasReachableGateway || c.router.admitOtherMemberAttempt()
}

// isRefusedByAllCommitGateways disregards the unhealthy and the suspected ones. It requires c.mutex.
func (c *call[Request, Response]) isRefusedByAllCommitGateways() bool {
	return !slices.ContainsFunc(c.router.list.Load().all, func(candidate *Gateway) bool {
		index := c.findRecord(candidate)
		return candidate.isCommitGateway() && candidate.peer.IsHealthy() && !candidate.peer.IsSuspected() && (index < 0 || c.records[index].err == nil)
	})
}

// endAttempt records a reply and reports whether the chain is over.
func (c *call[Request, Response]) endAttempt(target *Gateway, response *Response, err error) (isFinal bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := c.findRecord(target)
	record := &c.records[index]
	record.isInFlight = false
	if err == nil {
		target.successCount.Add(1)
		c.router.Budget.RecordSuccess()
		c.recordLatency(record)
		if hints, hasHints := any(response).(routingHints); hasHints {
			c.router.applyHints(target, hints)
		}
		if c.response == nil {
			c.response, c.options.Gateway = response, target
			// The loss against an early hedge is no failure. It counts only in the gateway's latency.
			if index > 0 && target != c.earlyTarget {
				if c.avoidGateways(c.records[:index]); !target.isCommitGateway() {
					c.router.fallback.Store(target)
				}
			}
			c.cancel()
		}
		return true
	}
	code := errcode.From(err).Code
	isGatewayOverloaded := code == errcode.Overloaded && !errcode.From(err).IsLasting
	if isGatewayOverloaded {
		target.overloadTime.Store(new(time.Now()))
		c.options.WasOverloaded = true
	}
	isUnknown := hasUnknownEffect(err)
	c.options.HasUnknownEffect = c.options.HasUnknownEffect || isUnknown
	if c.ctx.Err() != nil {
		return true
	}
	if errcode.From(err).IsLasting && !c.router.isLasting(record.err) {
		c.lastingRefusalTime = time.Now()
	}
	record.err = err
	if isReply(err) && (code == errcode.Unavailable || code == errcode.OutcomeUnknown) && !target.isAdvertised.Load() {
		target.peer.RetireConnections(minRedialInterval)
	}
	if c.options.IsCostly && errors.Is(err, transport.ErrNoReply) {
		c.lossCount++
	}
	if c.lossCount < maxCostlyLossCount && (code == errcode.Unavailable || isGatewayOverloaded || isUnknown && c.options.IsDecision) {
		c.router.requestRefresh()
		return false
	}
	c.finalErr = err
	c.cancel()
	return true
}

// hasUnknownEffect reports whether an attempt that failed with err may have taken effect.
func hasUnknownEffect(err error) bool {
	code := errcode.From(err).Code
	return errors.Is(err, transport.ErrNoReply) || code == errcode.OutcomeUnknown || code == errcode.Internal
}

// avoidGateways takes the gateways that were tried before the one that answered. Only that
// comparison counts against a gateway: when all of them fail, the fault is the cluster's. One that has
// meanwhile answered other calls is no slower than its peer.
func (c *call[Request, Response]) avoidGateways(records []attemptRecord) {
	for _, record := range records {
		if !errcode.Has(record.err, errcode.Overloaded) && record.gateway.successCount.Load() == record.successCount {
			c.router.avoidGateway(record.gateway)
		}
	}
}

// buildError explains a call without a response. ctx is the caller's context.
func (c *call[Request, Response]) buildError(ctx context.Context) error {
	if c.finalErr != nil {
		return errcode.From(c.finalErr)
	}
	if c.router.IsClosed() {
		return ErrClosed
	}
	failure := errcode.New(errcode.Unavailable, "no progress within the timeout of %v", c.router.timeout)
	if ctx.Err() != nil {
		failure.Message = ctx.Err().Error()
	} else if c.isOutageLasting() {
		failure.Message, failure.IsLasting = "every reachable node refuses the request, and a prompt retry is unlikely to help", true
	}
	if mismatch := c.router.describeReleaseMismatch(c.records); mismatch != "" {
		return errors.Join(errcode.New(errcode.Unavailable, "%s", mismatch), ctx.Err())
	}
	// A reply names the cause, so unreachable gateways must not displace it.
	var unanswered, answered []attemptRecord
	for _, record := range c.records {
		if isReply(record.err) {
			answered = append(answered, record)
		} else {
			unanswered = append(unanswered, record)
		}
	}
	var details []string
	for _, record := range slices.Concat(unanswered, answered)[max(0, len(c.records)-maxReportedFailures):] {
		detail := "no reply"
		if record.err != nil {
			detail = errcode.From(record.err).Message
		}
		if errcode.Has(record.err, errcode.Overloaded) {
			failure.Code = errcode.Overloaded
		}
		details = append(details, fmt.Sprintf("%s: %s", record.gateway.address, detail))
	}
	failure.Message += " (" + strings.Join(details, "; ") + ")"
	return errors.Join(failure, ctx.Err())
}
