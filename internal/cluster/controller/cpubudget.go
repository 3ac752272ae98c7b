package controller

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// budgetDivisor limits each cpuBudget to a fifth of one processor.
const budgetDivisor = 5

// cpuBudget runs computations one at a time, and leaves the processor to consensus in between.
type cpuBudget struct {
	durations prometheus.Observer
	// slot guards the fields below.
	slot         chan struct{}
	readyTime    time.Time
	lastDuration time.Duration
}

// newCPUBudgets returns separate budgets, so that the status never waits for the planner.
func newCPUBudgets(metrics prometheus.Registerer) (planBudget, statusBudget *cpuBudget) {
	durations := promauto.With(metrics).NewSummaryVec(prometheus.SummaryOpts{
		Name: "quire_controller_computation_seconds", Help: "Duration of the leader's plans and assessments.",
	}, []string{"kind"})
	newBudget := func(kind string) *cpuBudget {
		return &cpuBudget{durations: durations.WithLabelValues(kind), slot: make(chan struct{}, 1)}
	}
	return newBudget("plan"), newBudget("assessment")
}

// runComputation returns an error, and does not call compute, if ctx ends first.
func (b *cpuBudget) runComputation(ctx context.Context, compute func()) error {
	select {
	case b.slot <- struct{}{}:
		defer func() { <-b.slot }()
	case <-ctx.Done():
		return newAbandonedError(ctx)
	}
	if !lifetime.Sleep(ctx, time.Until(b.readyTime)) {
		return newAbandonedError(ctx)
	}
	startTime := time.Now()
	compute()
	// One long duration may be a pause of the process.
	duration := time.Since(startTime)
	b.durations.Observe(duration.Seconds())
	b.readyTime, b.lastDuration = time.Now().Add((budgetDivisor-1)*min(duration, b.lastDuration)), duration
	return nil
}
