package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
)

const (
	quorumProbeInterval = time.Second
	// quorumProbeTimeout spans a leader election.
	quorumProbeTimeout = 2 * time.Second
	// maxQuorumProbesPerSecond bounds the probes of all gateways together.
	maxQuorumProbesPerSecond = 100
)

var errQuorumLost = errcode.New(errcode.Unavailable, "the node has not reached a majority of the voters for %v", quorumProbeTimeout)

// quorumProbe ends the long waits of a node that is cut off, to which every prefix looks idle. All waiting
// calls share one goroutine, which runs only while there are any.
type quorumProbe struct {
	mutex   sync.Mutex
	cancels map[context.Context]context.CancelCauseFunc
	tasks   *lifetime.Group
	// successTime is the start of the last probe that succeeded, or nil.
	successTime atomic.Pointer[time.Time]
}

// checkQuorum returns errQuorumLost unless a probe succeeds, or has done so within its interval.
func (p *quorumProbe) checkQuorum(ctx context.Context, leader *sequencer.Client) error {
	now := time.Now()
	if last := p.successTime.Load(); last != nil && now.Sub(*last) < leader.ScaleInterval(quorumProbeInterval, maxQuorumProbesPerSecond) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorumProbeTimeout)
	defer cancel()
	if _, err := leader.ReadVersion(ctx); err != nil {
		return errQuorumLost
	}
	p.successTime.Store(&now)
	return nil
}

// deriveContext returns a context that also ends with errQuorumLost. The caller must call release.
func (p *quorumProbe) deriveContext(parent context.Context, leader *sequencer.Client) (ctx context.Context, release func()) {
	ctx, cancel := context.WithCancelCause(parent)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.cancels) == 0 {
		p.cancels, p.tasks = map[context.Context]context.CancelCauseFunc{}, lifetime.NewGroup()
		p.tasks.Start(func(ctx context.Context) { p.runProbes(ctx, leader) })
	}
	p.cancels[ctx] = cancel
	return ctx, func() {
		cancel(nil)
		p.mutex.Lock()
		delete(p.cancels, ctx)
		tasks, isLast := p.tasks, len(p.cancels) == 0
		p.mutex.Unlock()
		if isLast {
			tasks.Stop()
		}
	}
}

func (p *quorumProbe) runProbes(ctx context.Context, leader *sequencer.Client) {
	for lifetime.Sleep(ctx, leader.ScaleInterval(quorumProbeInterval, maxQuorumProbesPerSecond)) {
		if p.checkQuorum(ctx, leader) == nil || ctx.Err() != nil {
			continue
		}
		p.mutex.Lock()
		for _, cancel := range p.cancels {
			cancel(errQuorumLost)
		}
		p.mutex.Unlock()
	}
}
