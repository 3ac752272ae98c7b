package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
)

const (
	// preferredHotFolderSize leaves room for a dozen commits between two refills.
	preferredHotFolderSize = 150
	maxHotInFlight         = 256
	hotQueueLength         = 1024
	slowClientFactor       = 10
	calibrationCount       = 21
)

// HotFolderReport compares the hot folder's throughput with its serial limit.
type HotFolderReport struct {
	Prefix    string `json:"prefix"`
	FileCount int    `json:"file_count"`
	// AttemptTime is the median latency of a transaction on the folder before the run.
	AttemptTime Milliseconds `json:"attempt_ms"`
	// CommittedPerSecond includes the slow client and excludes refills.
	CommittedPerSecond float64 `json:"committed_per_second"`
	// SerialEfficiency is CommittedPerSecond times AttemptTime.
	SerialEfficiency float64 `json:"serial_efficiency"`
}

// hotFolder offers one folder its own arrivals and one slow client, beside the ordinary traffic.
//
// Its files go to one overflow folder and return in bulk. Refilling six at a time would conflict
// with every second attempt, and halve the throughput of any store.
type hotFolder struct {
	runner             *runner
	hot, overflow      int
	attemptTime        time.Duration
	fast, slow, refill *operation
	refillSignal       chan struct{}
}

// newHotFolder takes two folders of the first part out of the ordinary traffic. Only that part
// runs the scenario.
func newHotFolder(r *runner) (scenario, error) {
	folders := r.layout.folders
	takeFolder := func(preferredSize int32) int {
		best := -1
		getDistance := func(folder int) int32 {
			return max(folders[folder].targetSize-preferredSize, preferredSize-folders[folder].targetSize)
		}
		for index, folder := range folders {
			if folder.isActive && folder.partIndex == 0 && (best < 0 || getDistance(index) < getDistance(best)) {
				best = index
			}
		}
		if best >= 0 {
			folders[best].isActive = false
		}
		return best
	}
	s := &hotFolder{runner: r, hot: takeFolder(preferredHotFolderSize), overflow: takeFolder(movesPerTransaction), refillSignal: make(chan struct{}, 1)}
	if s.overflow < 0 {
		return nil, fmt.Errorf("scenario %s needs 2 folders of at least %d files", ScenarioHotFolder, movesPerTransaction)
	}
	if r.options.Part.Index != 0 {
		return emptyScenario{}, nil
	}
	s.fast = r.registerOperation(&operation{name: "hot_folder", execute: func(ctx context.Context, w *worker, _ int) result {
		return s.moveOut(ctx, w, 0)
	}})
	s.slow = r.registerOperation(&operation{name: "slow_client", execute: func(ctx context.Context, w *worker, _ int) result {
		return s.moveOut(ctx, w, (slowClientFactor-1)*s.attemptTime)
	}})
	s.refill = r.registerOperation(&operation{name: "hot_folder_refill", execute: func(ctx context.Context, w *worker, _ int) result {
		return s.moveBack(ctx, w)
	}})
	return s, nil
}

// prepare measures the time of one attempt without contention.
func (s *hotFolder) prepare(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	w := s.runner.newWorker()
	latencies := make([]time.Duration, calibrationCount)
	for index := range latencies {
		if err := s.moveBack(ctx, w).err; err != nil && !errors.Is(err, errTooFewFiles) {
			return err
		}
		start := time.Now()
		if err := s.moveOut(ctx, w, 0).err; err != nil {
			return err
		}
		latencies[index] = time.Since(start)
	}
	slices.Sort(latencies)
	s.attemptTime = latencies[calibrationCount/2]
	return nil
}

func (s *hotFolder) runBackground(ctx context.Context) {
	r := s.runner
	var refiller, slowClient sync.WaitGroup
	refiller.Go(func() {
		w := r.newWorker()
		for range s.refillSignal {
			if s.needsRefill() {
				w.executeArrival(arrival{scheduledAt: r.getElapsed(), operation: s.refill})
			}
		}
		// A failure here only leaves the sizes to the next run.
		w.executeArrival(arrival{scheduledAt: max(r.end, r.getElapsed()), operation: s.refill})
	})
	slowClient.Go(func() {
		r.newWorker().repeatArrivals(ctx, func() arrival { return arrival{operation: s.slow} })
	})

	pool := r.newWorkerPool(maxHotInFlight, hotQueueLength)
	random := distribution.NewRandom(r.options.Seed, labelHotArrivals)
	for offset := drawInterval(random, r.options.HotFolderRate); offset < r.end; offset += drawInterval(random, r.options.HotFolderRate) {
		if _, isRunning := r.waitUntil(ctx, offset); !isRunning {
			break
		}
		pool.submitArrival(arrival{scheduledAt: offset, operation: s.fast})
	}
	pool.drain()
	slowClient.Wait()
	close(s.refillSignal)
	refiller.Wait()
}

func (s *hotFolder) getDeficit() int {
	return int(s.runner.layout.folders[s.hot].targetSize) - s.runner.ledger.getFileCount(s.hot)
}

func (s *hotFolder) needsRefill() bool {
	return s.getDeficit() >= int(s.runner.layout.folders[s.hot].targetSize)/2 || s.runner.ledger.getFileCount(s.hot) < movesPerTransaction
}

func (s *hotFolder) moveOut(ctx context.Context, w *worker, planDelay time.Duration) result {
	move := w.beginMove(s.hot, s.overflow, movesPerTransaction)
	move.planDelay = planDelay
	version, err := move.commit(ctx)
	w.ledger.settleOutcome(version, err, move.settle)
	if s.needsRefill() {
		select {
		case s.refillSignal <- struct{}{}:
		default:
		}
	}
	return move.buildResult(err)
}

func (s *hotFolder) moveBack(ctx context.Context, w *worker) result {
	moveCount := min(s.getDeficit(), w.ledger.getFileCount(s.overflow))
	if moveCount <= 0 {
		return result{err: errTooFewFiles}
	}
	move := w.beginMove(s.overflow, s.hot, moveCount)
	version, err := move.commit(ctx)
	w.ledger.settleOutcome(version, err, move.settle)
	return move.buildResult(err)
}

func (s *hotFolder) fillReport(report *Report) {
	folder := s.runner.layout.folders[s.hot]
	rate := float64(s.fast.statistics.counts.AcknowledgedCount+s.slow.statistics.counts.AcknowledgedCount) / report.DurationSeconds
	report.HotFolder = &HotFolderReport{
		Prefix: folder.prefix, FileCount: int(folder.targetSize), AttemptTime: toMilliseconds(s.attemptTime),
		CommittedPerSecond: rate, SerialEfficiency: rate * s.attemptTime.Seconds(),
	}
}
