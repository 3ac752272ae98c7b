package transaction

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// Four fifths of initialLimit calls of Transact may run at once before the first measurement.
const initialLimit = 1280

// Limiter admits the transactions of one client. Its counts tell a cluster that has stopped committing from
// transactions that do not need it to commit.
type Limiter struct {
	*admission.Controller
	// ReadOnlyCount has the transactions that have succeeded without a commit since the Controller last read it.
	ReadOnlyCount atomic.Int64
	activeCount   atomic.Int64
}

// NewLimiter returns a Limiter that has measured nothing.
func NewLimiter() *Limiter {
	l := &Limiter{Controller: admission.NewController("transactions of this client", initialLimit, 0)}
	l.RecoverWithoutSamples(func(capacity int64) bool {
		return l.ReadOnlyCount.Swap(0) >= capacity || l.activeCount.Load() < capacity/4
	})
	return l
}

// AddActiveCount counts the admitted transactions, except while their functions run outside a read.
func (l *Limiter) AddActiveCount(delta int64) (undo func()) {
	l.activeCount.Add(delta)
	return func() { l.activeCount.Add(-delta) }
}

// RecordCall takes the result of any call. Only small commits measure the cluster's queues,
// since reads also wait for their folders.
func (l *Limiter) RecordCall(ctx context.Context, options *routing.Options, startTime time.Time, response any, err error) {
	commit, isCommit := response.(*quirev1.CommitResponse)
	switch {
	case err != nil && ctx.Err() == nil && !options.IsCongested && errcode.Has(err, errcode.Unavailable):
		l.RecordOutage()
	case isCommit && options.Kind != routing.KindCommit || !isCommit && options.Kind != routing.KindTurn && options.Kind != routing.KindReplica:
	case options.WasOverloaded:
		l.RecordRefusal(startTime)
	case !isCommit:
	case err == nil && !NeedsResend(commit):
		l.RecordLatency(startTime)
	case err != nil && (ctx.Err() != nil || options.IsCongested):
		l.RecordTimeout(startTime)
	}
}

// NeedsResend reports that response leaves the transaction id undecided.
func NeedsResend(response *quirev1.CommitResponse) bool {
	return response.HasNewerWrite || response.TurnPending
}
