package query

import (
	"cmp"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/rpc/admission"
)

const (
	// One evaluation uses at most maxWorkersPerEvaluation workers, and half of all.
	maxWorkersPerEvaluation = 4
	// defaultMinKeysPerWorker is about half a millisecond of scanning.
	defaultMinKeysPerWorker = 16_000
)

// acquireExtraWorkers acquires the idle workers that a scan of view can use besides the caller's, and
// returns their ticket. It never waits, so a busy node evaluates each query on one worker.
func (s *server) acquireExtraWorkers(flow admission.Flow, view *bindings.View) (ticket admission.Ticket) {
	usefulCount := int(min(view.GetTotals().Count/s.minKeysPerWorker, uint64(s.maxWorkersPerEvaluation)))
	for range usefulCount - 1 {
		if s.scanLane.workers.TryGrow(&ticket, flow, admission.SlotCost) != nil {
			break
		}
	}
	return ticket
}

// runInParallel calls run with each index below taskCount on workerCount goroutines, of which one is
// the caller's. It returns one of the errors.
func runInParallel(taskCount, workerCount int, run func(index int) error) error {
	runShare := func(firstIndex int) (err error) {
		defer recoverPanic(&err)
		for index := firstIndex; index < taskCount && err == nil; index += workerCount {
			err = run(index)
		}
		return err
	}
	var others errgroup.Group
	for worker := 1; worker < min(workerCount, taskCount); worker++ {
		others.Go(func() error { return runShare(worker) })
	}
	err := runShare(0)
	return cmp.Or(err, others.Wait())
}
