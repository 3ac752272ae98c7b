// Package logging keeps the reader of a program's log from stopping or ending that program.
package logging

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	// maxQueuedBytes bounds the lines that wait for the destination, including those being written.
	maxQueuedBytes = 1 << 20
	// flushTimeout bounds the wait of Close for a destination that blocks.
	flushTimeout = time.Second
)

var brokenPipeSignals = make(chan os.Signal, 1)

// HandleBrokenPipes makes a write to a closed standard output or error fail with EPIPE instead of ending the process.
// Unlike an ignored signal, the handler is not inherited by child processes.
func HandleBrokenPipes() { signal.Notify(brokenPipeSignals, syscall.SIGPIPE) }

// Writer passes lines to a destination, in order, from its own goroutine. It drops and counts those that exceed
// maxQueuedBytes, and those that the destination refuses. It is safe for concurrent use.
type Writer struct {
	destination  io.Writer
	logger       *slog.Logger
	droppedCount atomic.Uint64
	wakeSignal   lifetime.Signal
	done         chan struct{}

	mutex       sync.Mutex
	lines       [][]byte
	queuedBytes int
	isClosed    bool
}

// StartWriter calls HandleBrokenPipes. newHandler formats the records of GetLogger. The caller must call Close.
func StartWriter(destination io.Writer, newHandler func(io.Writer) slog.Handler) *Writer {
	HandleBrokenPipes()
	w := &Writer{destination: destination, wakeSignal: lifetime.NewSignal(), done: make(chan struct{})}
	w.logger = slog.New(newHandler(w))
	go w.forwardLines()
	return w
}

// StartTextWriter is StartWriter with the default text format.
func StartTextWriter(destination io.Writer) *Writer {
	return StartWriter(destination, func(writer io.Writer) slog.Handler { return slog.NewTextHandler(writer, nil) })
}

// GetLogger returns a logger that never blocks.
func (w *Writer) GetLogger() *slog.Logger { return w.logger }

// GetDroppedCount returns the number of lines that have not reached the destination and never will.
func (w *Writer) GetDroppedCount() uint64 { return w.droppedCount.Load() }

// Write queues a copy of line. It never blocks or fails.
func (w *Writer) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed || w.queuedBytes+len(line) > maxQueuedBytes {
		w.droppedCount.Add(1)
	} else {
		w.lines, w.queuedBytes = append(w.lines, bytes.Clone(line)), w.queuedBytes+len(line)
		w.wakeSignal.Send()
	}
	return len(line), nil
}

// Close waits up to flushTimeout for the queued lines. After that timeout the goroutine remains until the destination returns.
func (w *Writer) Close() {
	w.mutex.Lock()
	w.isClosed = true
	w.mutex.Unlock()
	w.wakeSignal.Send()
	select {
	case <-w.done:
	case <-time.After(flushTimeout):
	}
}

func (w *Writer) forwardLines() {
	defer close(w.done)
	var reportedCount uint64
	for isClosed := false; !isClosed; {
		<-w.wakeSignal
		w.mutex.Lock()
		lines := w.lines
		w.lines, isClosed = nil, w.isClosed
		w.mutex.Unlock()
		var err error
		for _, line := range lines {
			if _, err = w.destination.Write(line); err != nil {
				w.droppedCount.Add(1)
			}
			w.mutex.Lock()
			w.queuedBytes -= len(line)
			w.mutex.Unlock()
		}
		if droppedCount := w.droppedCount.Load(); err == nil && droppedCount > reportedCount {
			w.logger.Warn("dropped log lines, because their destination blocked or failed", "line_count", droppedCount-reportedCount)
			reportedCount = droppedCount
		}
	}
}
