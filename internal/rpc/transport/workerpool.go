package transport

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

const (
	// A lane refuses requests while it runs maxHandlersPerLane handlers, or while their requests
	// total maxRequestBytesPerLane.
	maxHandlersPerLane     = 32768
	maxRequestBytesPerLane = 1 << 30
	// An owner gets at most ownerShareFactor times the handlers that are still free, so 8/9 if it is alone.
	ownerShareFactor = 8
	// A worker that stays idle for a whole workerTrimInterval exits.
	workerTrimInterval = 10 * time.Second
)

type task struct {
	run          func()
	requestBytes int
	// owner is empty for a trusted caller.
	owner string
}

// workerPool runs the handlers of one lane on reused goroutines, whose stacks are already grown.
// It has no queue: a task starts at once or is refused. The zero value is ready for use.
type workerPool struct {
	// maxHandlerCount replaces maxHandlersPerLane unless it is 0.
	maxHandlerCount int
	goroutines      sync.WaitGroup

	mutex        sync.Mutex
	runningCount int
	runningBytes int
	countByOwner map[string]int
	// idleWorkers is a stack, so the most recently used worker runs next and the others can exit.
	idleWorkers []chan task
	// minIdleCount is the lowest len(idleWorkers) since the last trim.
	minIdleCount int
	trimTimer    *time.Timer // nil unless a trim is scheduled
	isClosed     bool
}

func (p *workerPool) submit(submitted task) error {
	p.mutex.Lock()
	if err := p.checkAdmissionLocked(submitted.owner); err != nil {
		p.mutex.Unlock()
		return err
	}
	p.countTaskLocked(submitted, 1)
	last := len(p.idleWorkers) - 1
	if last < 0 {
		p.goroutines.Add(1)
		p.mutex.Unlock()
		go p.runWorker(submitted)
		return nil
	}
	worker := p.idleWorkers[last]
	p.idleWorkers = p.idleWorkers[:last]
	p.minIdleCount = min(p.minIdleCount, last)
	p.mutex.Unlock()
	worker <- submitted
	return nil
}

func (p *workerPool) checkAdmissionLocked(owner string) error {
	if p.isClosed {
		return errServerClosed
	}
	if limit := cmp.Or(p.maxHandlerCount, maxHandlersPerLane); p.runningCount >= limit || p.runningBytes >= maxRequestBytesPerLane {
		return errcode.New(errcode.Overloaded, "the lane is running %d handlers with %d request bytes; the limits are %d and %d",
			p.runningCount, p.runningBytes, limit, maxRequestBytesPerLane)
	} else if ownCount := p.countByOwner[owner]; ownCount >= ownerShareFactor*(limit-p.runningCount) {
		return errcode.New(errcode.Overloaded, "the caller has %d calls in progress, which is its share of the lane's %d handlers", ownCount, limit)
	}
	return nil
}

// countTaskLocked takes a delta of 1 for a task that starts, and -1 for one that has ended.
func (p *workerPool) countTaskLocked(counted task, delta int) {
	p.runningCount += delta
	p.runningBytes += delta * counted.requestBytes
	if counted.owner == "" {
		return
	}
	if p.countByOwner == nil {
		p.countByOwner = map[string]int{}
	}
	if p.countByOwner[counted.owner] += delta; p.countByOwner[counted.owner] == 0 {
		delete(p.countByOwner, counted.owner)
	}
}

func (p *workerPool) runWorker(current task) {
	defer p.goroutines.Done()
	tasks := make(chan task, 1)
	for current.run != nil {
		current.run()
		if !p.finishTask(current, tasks) {
			return
		}
		current = <-tasks
	}
}

// finishTask makes worker idle. It returns false if the worker must exit instead.
func (p *workerPool) finishTask(finished task, worker chan task) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.countTaskLocked(finished, -1)
	if p.isClosed {
		return false
	}
	p.idleWorkers = append(p.idleWorkers, worker)
	if p.trimTimer == nil {
		p.trimTimer = time.AfterFunc(workerTrimInterval, p.trimIdleWorkers)
	}
	return true
}

func (p *workerPool) trimIdleWorkers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.stopWorkersLocked(p.minIdleCount)
	if len(p.idleWorkers) == 0 {
		p.trimTimer = nil
	} else {
		p.trimTimer.Reset(workerTrimInterval)
	}
}

// stopWorkersLocked stops the workerCount least recently used idle workers.
func (p *workerPool) stopWorkersLocked(workerCount int) {
	for _, worker := range p.idleWorkers[:workerCount] {
		close(worker)
	}
	p.idleWorkers = slices.Delete(p.idleWorkers, 0, workerCount)
	p.minIdleCount = len(p.idleWorkers)
}

// close refuses further tasks and waits for the running ones.
func (p *workerPool) close() {
	p.mutex.Lock()
	p.isClosed = true
	p.stopWorkersLocked(len(p.idleWorkers))
	if p.trimTimer != nil {
		p.trimTimer.Stop()
	}
	p.mutex.Unlock()
	p.goroutines.Wait()
}
