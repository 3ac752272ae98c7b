package builder

import (
	"context"
	"errors"
	"runtime/debug"

	"github.com/palisade-docs/quire/internal/index/paging"
)

var errDefect = errors.New("a task of the partition panicked")

// recoverPanic is deferred by every goroutine of a partition. Indexes are derived data, so a defect in them must not end the node's
// voter and replica. The partition stops answering, deletes its files, and is built again from the store.
func (p *partition) recoverPanic() {
	cause := recover()
	if cause == nil {
		return
	}
	p.hasPanicked.Store(true)
	if _, isLoss := cause.(paging.LossError); isLoss {
		p.interruptLineages(errPageLost) // The files are intact.
		return
	}
	p.defectTimer.setCondition(true)
	p.logger.Error("an index builder panicked; its partition is rebuilt", "cause", cause, "stack", string(debug.Stack()))
	p.interruptLineages(errDefect)
}

// runRecovering returns normally after a panic of task.
func (p *partition) runRecovering(task func()) {
	defer p.recoverPanic()
	task()
}

// startTask is l.tasks.Start with recoverPanic.
func (l *lineage) startTask(task func(context.Context)) bool {
	return l.tasks.Start(func(ctx context.Context) {
		defer l.partition.recoverPanic()
		task(ctx)
	})
}

// runLocked releases the mutex also after a panic, since the other partitions of the node take it to measure their memory.
func (l *lineage) runLocked(task func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	task()
}
