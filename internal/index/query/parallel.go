package query

import (
	"cmp"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/index/bindings"
)

const (
	// One evaluation uses at most maxWorkersPerEvaluation workers, and half of all.
	maxWorkersPerEvaluation = 4
	// defaultMinKeysPerWorker is about half a millisecond of scanning.
	defaultMinKeysPerWorker = 16_000
)

// acquireExtraWorkers acquires the idle workers that a scan of view can use besides the caller's, and
// returns their number. It never waits, so a busy node evaluates each query on one worker.
func (s *server) acquireExtraWorkers(view *bindings.View) (extraCount int) {
	usefulCount := int(min(view.GetTotals().Count/s.minKeysPerWorker, uint64(s.maxWorkersPerEvaluation)))
	for extraCount < usefulCount-1 && s.workers.TryAcquire(1) {
		extraCount++
	}
	return extraCount
}

// runInParallel calls run with each index below taskCount on workerCount goroutines, of which one is
// the caller's. It returns one of the errors.
func runInParallel(taskCount, workerCount int, run func(index int) error) error {
	runShare := func(firstIndex int) (err error) {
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
