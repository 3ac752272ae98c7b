package workload

import (
	"errors"
	"sync"
)

var errQueueFull = errors.New("dropped: the generator's in-flight limit and queue are full")

// workerPool starts workers on demand, up to a limit, and queues the arrivals beyond it.
// One goroutine calls submitArrival and drain.
type workerPool struct {
	runner                      *runner
	workerCount, maxWorkerCount int
	workers                     sync.WaitGroup

	mutex sync.Mutex
	// queue is empty while a worker is idle.
	queue chan arrival
	// idleWorkers is a stack, so that the workers that a burst has started do not evict the others from the processor's caches.
	idleWorkers []chan arrival
	isDraining  bool
}

func (r *runner) newWorkerPool(maxWorkerCount, queueLength int) *workerPool {
	return &workerPool{runner: r, queue: make(chan arrival, queueLength), maxWorkerCount: maxWorkerCount}
}

// submitArrival never blocks, so a slow store cannot delay the schedule.
func (p *workerPool) submitArrival(next arrival) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	destination := p.queue
	if last := len(p.idleWorkers) - 1; last >= 0 {
		destination, p.idleWorkers = p.idleWorkers[last], p.idleWorkers[:last]
	} else if p.workerCount < p.maxWorkerCount {
		destination = p.startWorker()
	}
	select {
	case destination <- next:
	default:
		p.runner.recorder.recordResult(next, next.scheduledAt, result{err: errQueueFull})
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

// releaseWorker gives the worker of arrivals the oldest queued arrival, or else makes it idle.
func (p *workerPool) releaseWorker(arrivals chan arrival) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case len(p.queue) > 0:
		arrivals <- <-p.queue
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
