package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/admission"
)

const (
	// initialCommitLimit is the number of small commits that may be in progress before the first measurement.
	initialCommitLimit = 2560
	// maxEntranceDelay leaves an admitted commit a part of prepareTimeout.
	maxEntranceDelay = prepareTimeout - 500*time.Millisecond
	// maxExternalWait is the longest wait of RecordExternalWait that leaves the duration of a write a measure of the load.
	maxExternalWait = 10 * time.Millisecond
)

// entranceKey has an *atomic.Bool, which is set once the admitted write has exceeded maxExternalWait.
type entranceKey struct{}

// RecordExternalWait takes a wait since startTime for the body of an admitted write, or for other writers of its key.
// One tenant can cause those at will, so they must not lower the limit, which all tenants share.
func RecordExternalWait(ctx context.Context, startTime time.Time) {
	if hasWaited, isSet := ctx.Value(entranceKey{}).(*atomic.Bool); isSet && time.Since(startTime) > maxExternalWait {
		hasWaited.Store(true)
	}
}

func hasEntered(ctx context.Context) bool { return ctx.Value(entranceKey{}) != nil }

func (g *Gateway) waitAtEntrance(ctx context.Context, flow admission.Flow) (admission.Ticket, error) {
	ticket, err := g.transactions.WaitForAdmission(ctx, flow, 1)
	if err != nil {
		return ticket, g.config.Sequencer.ExplainQueueTimeout(errcode.From(err).Message)
	}
	return ticket, nil
}

// AdmitWrite admits a write of key that consists of several calls, before the first. Under the returned context
// they do not wait for admission again. After a success the caller calls endWrite.
func (g *Gateway) AdmitWrite(ctx context.Context, key string) (_ context.Context, endWrite func(), err error) {
	ticket, err := g.waitAtEntrance(ctx, admission.NewFlow(getPrincipalName(ctx), key))
	startTime, hasWaited := time.Now(), new(atomic.Bool)
	return context.WithValue(ctx, entranceKey{}, hasWaited), func() {
		if ctx.Err() != nil && !hasWaited.Load() {
			g.transactions.RecordTimeout(startTime)
		}
		g.transactions.ReleaseAfterCall(ctx, ticket)
	}, err
}

// recordCommitLatency takes a small commit that was admitted at startTime.
func (g *Gateway) recordCommitLatency(attempt *commitAttempt, startTime time.Time, err error) {
	switch {
	case attempt.lease.ticket != 0 || attempt.lease.refusalCount > 0:
	case err == nil:
		g.transactions.RecordLatency(startTime)
	case errcode.From(err).IsLasting:
		g.transactions.RecordOutage()
	case errcode.Has(err, errcode.Overloaded) || errcode.Has(err, errcode.Unavailable) || errcode.Has(err, errcode.OutcomeUnknown):
		g.transactions.RecordTimeout(startTime)
	}
}
