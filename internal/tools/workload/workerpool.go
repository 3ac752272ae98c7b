package workload

import (
	"errors"
	"sync"
	"time"
)

var errDropped = errors.New("dropped from the generator's queue while the in-flight limit was reached")

// workerPool starts workers on demand, up to a limit, and queues the arrivals beyond it. The queue exists only under
// overload, and serves the newest arrival first: the oldest has the least time left, so its attempt would be wasted.
// One goroutine calls submitArrival and drain.
type workerPool struct {
	runner                      *runner
	workerCount, maxWorkerCount int
	maxQueueLength              int
	workers                     sync.WaitGroup

	mutex sync.Mutex
	// queue is in the order of arrival, and empty while a worker is idle.
	queue []arrival
	// idleWorkers is a stack, so that the workers that a burst has started do not evict the others from the processor's caches.
	idleWorkers []chan arrival
	isDraining  bool
}

func (r *runner) newWorkerPool(maxWorkerCount, queueLength int) *workerPool {
	return &workerPool{runner: r, maxQueueLength: queueLength, maxWorkerCount: maxWorkerCount}
}

// submitArrival never blocks, so a slow store cannot delay the schedule.
func (p *workerPool) submitArrival(next arrival) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch last := len(p.idleWorkers) - 1; {
	case last >= 0:
		p.idleWorkers[last] <- next
		p.idleWorkers = p.idleWorkers[:last]
	case p.workerCount < p.maxWorkerCount:
		p.startWorker() <- next
	default:
		p.queue = append(p.queue, next)
		p.dropOldestArrivals(next.scheduledAt)
	}
}

// dropOldestArrivals records a failure for each arrival that exceeds maxQueueLength or has timed out at now.
func (p *workerPool) dropOldestArrivals(now time.Duration) {
	for len(p.queue) > p.maxQueueLength || len(p.queue) > 0 && p.queue[0].scheduledAt+p.runner.options.OperationTimeout <= now {
		p.runner.recorder.recordResult(p.queue[0], now, result{err: errDropped, errorCode: "dropped", startedAt: now})
		p.queue = p.queue[1:]
	}
}

func (p *workerPool) startWorker() (arrivals chan arrival) {
	p.workerCount++
	w, arrivals := p.runner.newWorker(), make(chan arrival, 1)
	p.workers.Go(func() {
		for next := range arrivals {
			w.executeArrival(next)
			p.releaseWorker(arrivals)
		}
	})
	return arrivals
}

// releaseWorker gives the worker of arrivals the newest queued arrival, or else makes it idle.
func (p *workerPool) releaseWorker(arrivals chan arrival) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch last := len(p.queue) - 1; {
	case last >= 0:
		arrivals <- p.queue[last]
		p.queue = p.queue[:last]
	case p.isDraining:
		close(arrivals)
	default:
		p.idleWorkers = append(p.idleWorkers, arrivals)
	}
}

// drain waits for every submitted arrival.
func (p *workerPool) drain() {
	p.mutex.Lock()
	p.isDraining = true
	for _, arrivals := range p.idleWorkers {
		close(arrivals)
	}
	p.mutex.Unlock()
	p.workers.Wait()
}
