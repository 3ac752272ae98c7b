package progress

import (
	"context"
	"io"
	"sync/atomic"
	"time"
)

// Counters describes the current phase of the work. It is safe for concurrent use. A total of 0 is
// unknown.
type Counters struct {
	TotalObjects, TotalBytes, DoneObjects, DoneBytes atomic.Int64

	phase atomic.Pointer[phase]
}

type phase struct {
	verb      string
	startTime time.Time
}

// StartPhase names the work that follows and sets the done counts to 0.
func (c *Counters) StartPhase(verb string, totalObjects, totalBytes int64) {
	c.DoneObjects.Store(0)
	c.DoneBytes.Store(0)
	c.TotalObjects.Store(totalObjects)
	c.TotalBytes.Store(totalBytes)
	c.phase.Store(&phase{verb, time.Now()})
}

// AddDone counts finished work.
func (c *Counters) AddDone(objectCount, byteCount int64) {
	c.DoneObjects.Add(objectCount)
	c.DoneBytes.Add(byteCount)
}

// NewWriter returns a writer that adds the length of its input to DoneBytes, and fails once ctx has
// ended.
func (c *Counters) NewWriter(ctx context.Context) io.Writer { return countingWriter{ctx, c} }

type countingWriter struct {
	ctx      context.Context
	counters *Counters
}

func (w countingWriter) Write(data []byte) (int, error) {
	w.counters.DoneBytes.Add(int64(len(data)))
	return len(data), w.ctx.Err()
}
