package controller

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// budgetDivisor limits each cpuBudget to a fifth of one processor.
const budgetDivisor = 5

// cpuBudget runs computations one at a time, and leaves the processor to consensus in between.
type cpuBudget struct {
	// slot guards the other fields.
	slot         chan struct{}
	readyTime    time.Time
	lastDuration time.Duration
}

func newCPUBudget() *cpuBudget { return &cpuBudget{slot: make(chan struct{}, 1)} }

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
	b.readyTime, b.lastDuration = time.Now().Add((budgetDivisor-1)*min(duration, b.lastDuration)), duration
	return nil
}
