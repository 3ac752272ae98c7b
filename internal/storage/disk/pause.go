package disk

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const drainPollInterval = time.Millisecond

// writeGate holds back the changes of files during PauseWrites.
type writeGate struct {
	runningCount atomic.Int64
	// resumed is nil outside a pause, and closed at its end.
	resumed atomic.Pointer[chan struct{}]
}

// runChange runs change outside any pause.
func (w *writeGate) runChange(change func() error) error {
	for {
		w.runningCount.Add(1)
		resumed := w.resumed.Load()
		if resumed == nil {
			defer w.runningCount.Add(-1)
			return change()
		}
		w.runningCount.Add(-1)
		<-*resumed
	}
}

// PauseWrites runs action while no file changes through the Guard, so the files are those that a kill of the process
// would leave. action must write only through fileSystem, which does not wait for space. Calls must not overlap.
func (g *Guard) PauseWrites(ctx context.Context, action func(fileSystem vfs.FS) error) error {
	resumed := make(chan struct{})
	g.gate.resumed.Store(&resumed)
	defer close(resumed)
	defer g.gate.resumed.Store(nil)
	for g.gate.runningCount.Load() > 0 {
		if !lifetime.Sleep(ctx, drainPollInterval) {
			return ctx.Err()
		}
	}
	if failure := g.syncFailure.Load(); failure != nil {
		return *failure
	}
	return action(g.FS)
}

// RemoveAll implements vfs.FS.
func (g *Guard) RemoveAll(name string) error {
	return g.gate.runChange(func() error { return g.FS.RemoveAll(name) })
}
