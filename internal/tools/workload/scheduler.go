package workload

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
)

const (
	// coarseSleepMargin is the part of a wait that is left to RunOptions.Sleep.
	coarseSleepMargin = 2 * time.Millisecond
	// closedLoopErrorDelay keeps a client from spinning on a store that refuses at once.
	closedLoopErrorDelay = 10 * time.Millisecond
	// initialClientRate is the assumed rate of a closed-loop client until one is measured.
	initialClientRate = 500
	// maxRecycledEntryCount bounds what the garbage collector scans for each worker.
	maxRecycledEntryCount = 256
)

// arrival is one scheduled operation.
type arrival struct {
	// scheduledAt is an offset from the start of the run, like every time in a run.
	scheduledAt time.Duration
	operation   *operation
	target      int
}

// worker executes one operation at a time, with its own random sequence and buffers.
type worker struct {
	*runner
	random      *rand.Rand
	entryBuffer []Entry
	byteBuffer  []byte
}

func (r *runner) newWorker() *worker {
	partSeed := distribution.DeriveSeed(distribution.DeriveSeed(r.options.Seed, labelWorkers), uint64(r.options.Part.Index))
	return &worker{runner: r, random: distribution.NewRandom(partSeed, r.workerCount.Add(1))}
}

// recycleEntries keeps the capacity of entries for the next listing. Their keys would keep a whole response reachable.
func (w *worker) recycleEntries(entries []Entry) {
	if cap(entries) <= maxRecycledEntryCount {
		w.entryBuffer = entries[:0]
	}
	clear(w.entryBuffer[:min(len(entries), cap(w.entryBuffer))])
}

// executeArrival runs next until its timeout, which counts from the scheduled time, and then its immediate retries.
func (w *worker) executeArrival(next arrival) result {
	startedAt := w.getElapsed()
	outcome := w.executeCall(next, next.scheduledAt)
	for retryCount := 0; retryCount < w.options.ImmediateRetryCount && outcome.isFailure(); retryCount++ {
		outcome = w.executeCall(next, w.getElapsed())
	}
	if outcome.startedAt = startedAt; outcome.isFailure() {
		outcome.errorCode = getErrorCode(w.backend, outcome.err)
	}
	w.recorder.recordResult(next, w.getElapsed(), outcome)
	return outcome
}

// executeCall runs next once, with a timeout that counts from offset.
func (w *worker) executeCall(next arrival, offset time.Duration) result {
	// The run's context is no parent: registering each operation there would contend on its mutex.
	ctx, cancel := context.WithDeadline(context.Background(), w.start.Add(offset+w.options.OperationTimeout))
	defer cancel()
	if err := ctx.Err(); err != nil {
		return result{err: err}
	}
	return next.operation.execute(ctx, w, next.target)
}

func (r *runner) getElapsed() time.Duration { return time.Since(r.start) }

// waitUntil waits until offset and returns the lateness, or false if ctx has ended.
func (r *runner) waitUntil(ctx context.Context, offset time.Duration) (time.Duration, bool) {
	for ctx.Err() == nil {
		switch remaining := offset - r.getElapsed(); {
		case remaining <= 0:
			return -remaining, true
		case remaining > coarseSleepMargin:
			lifetime.Sleep(ctx, remaining-coarseSleepMargin)
		default:
			r.options.Sleep(remaining)
		}
	}
	return 0, false
}

// drawInterval returns the time to the next arrival of a Poisson process.
func drawInterval(random *rand.Rand, ratePerSecond float64) time.Duration {
	return time.Duration(math.Round(min(random.ExpFloat64()/ratePerSecond, 1e9) * float64(time.Second)))
}

// runOpenLoop generates the arrivals of the whole run and executes those that this part owns.
// The parts of a split run therefore add up to exactly the traffic of an unsplit one.
func (r *runner) runOpenLoop(ctx context.Context) {
	// The next epoch's table is built ahead, because a large one takes many milliseconds.
	tables := make(chan distribution.AliasTable)
	builderCtx, stopBuilder := context.WithCancel(context.Background())
	var builder sync.WaitGroup
	defer builder.Wait()
	defer stopBuilder()
	builder.Go(func() {
		for epoch := 1; time.Duration(epoch)*skewEpoch < r.end; epoch++ {
			select {
			case tables <- r.skew.buildTable(epoch, r.options.Rate):
			case <-builderCtx.Done():
				return
			}
		}
	})

	pool := r.newWorkerPool(r.options.MaxInFlight, r.queueLength)
	defer pool.drain()
	random := distribution.NewRandom(r.options.Seed, labelArrivals)
	table, epochEnd := *r.sourceFolders.Load(), skewEpoch
	for offset := time.Duration(0); ; {
		offset += drawInterval(random, r.getRate(offset)*r.sampler.arrivalsPerTransaction)
		if offset >= r.end {
			return
		}
		for ; offset >= epochEnd; epochEnd += skewEpoch {
			table = <-tables
		}
		next := r.sampler.drawArrival(random, table)
		if r.redirectArrival != nil {
			next = r.redirectArrival(next, offset, random)
		}
		next.scheduledAt = offset
		if r.sharing != nil && next.operation == r.operations[0] {
			if !r.sharing.planMove(&next) {
				continue
			}
		} else if !r.ownsArrival(next) {
			continue
		}
		lateness, isRunning := r.waitUntil(ctx, offset)
		if !isRunning {
			return
		}
		pool.submitArrival(next)
		r.recorder.recordDispatchDelay(offset, lateness)
	}
}

// runClosedLoop runs this part's share of the clients, each with one operation in flight.
func (r *runner) runClosedLoop(ctx context.Context) {
	var clients sync.WaitGroup
	defer clients.Wait()
	for index := r.options.Part.Index; index < r.options.ClientCount; index += r.options.Part.Count {
		w := r.newWorker()
		clients.Go(func() {
			w.repeatArrivals(ctx, func() arrival {
				for {
					if next := r.sampler.drawArrival(w.random, *r.sourceFolders.Load()); r.ownsArrival(next) {
						return next
					}
				}
			})
		})
	}

	// The cap is a rate, so the table follows the measured rate.
	tableEpoch, tableRate := 0, r.getInitialRate()
	previousCommitCount := r.commitCount.Load()
	for offset := time.Second; offset < r.end && lifetime.Sleep(ctx, offset-r.getElapsed()); offset += time.Second {
		commitCount := r.commitCount.Load()
		rate := float64(max(1, commitCount-previousCommitCount)) * float64(r.options.Part.Count)
		previousCommitCount = commitCount
		hasRateChanged := math.Abs(r.skew.getMaxShare(rate)/r.skew.getMaxShare(tableRate)-1) > 0.1
		if epoch := int(offset / skewEpoch); epoch != tableEpoch || hasRateChanged {
			tableEpoch, tableRate = epoch, rate
			table := r.skew.buildTable(epoch, rate)
			r.sourceFolders.Store(&table)
		}
	}
}

// repeatArrivals executes one arrival after another until the run ends.
func (w *worker) repeatArrivals(ctx context.Context, drawArrival func() arrival) {
	for ctx.Err() == nil {
		next := drawArrival()
		if next.scheduledAt = w.getElapsed(); next.scheduledAt >= w.end {
			return
		}
		if w.executeArrival(next).isFailure() {
			lifetime.Sleep(ctx, closedLoopErrorDelay)
		}
	}
}
