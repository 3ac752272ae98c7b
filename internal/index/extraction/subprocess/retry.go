package subprocess

import (
	"context"
	"errors"
	"hash/maphash"
	"io"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/index/extraction/spillmemory"
)

const (
	maxRetryCount = 4
	// retrySlotTimeout bounds the wait behind a retry whose output is not being read.
	retrySlotTimeout = 30 * time.Second
)

var errOutputMismatch = errors.New("the output of a retry differs from that of the failed attempt")

// processRetries is global because spillmemory limits the total of the process.
var processRetries = newRetryQueue()

// retryQueue repeats, one at a time, the extractions that were refused memory beside others. First attempts never wait.
type retryQueue struct {
	slot                        chan struct{}
	startedCount, finishedCount atomic.Int64
}

func newRetryQueue() *retryQueue { return &retryQueue{slot: make(chan struct{}, 1)} }

// runExtraction calls extract, and again while concurrent calls may have caused its spillmemory.ErrCannotSpill.
// output receives each byte once.
func (q *retryQueue) runExtraction(ctx context.Context, output io.Writer, extract func(context.Context, io.Writer) error) error {
	writer := &resumingWriter{output: output}
	shouldRetry, refusal := q.runAttempt(ctx, writer, extract)
	err := refusal
	for retryCount := 0; shouldRetry && retryCount < maxRetryCount && q.acquireSlot(ctx); retryCount++ {
		writer.restartInput()
		shouldRetry, err = q.runAttempt(addRetryAllowance(ctx), writer, extract)
		<-q.slot
	}
	if !writer.hasMatchingPrefix() {
		return refusal
	}
	return err
}

func (q *retryQueue) runAttempt(ctx context.Context, output io.Writer, extract func(context.Context, io.Writer) error) (shouldRetry bool, err error) {
	finishedCount := q.finishedCount.Load()
	q.startedCount.Add(1)
	defer q.finishedCount.Add(1)
	err = extract(ctx, output)
	return errors.Is(err, spillmemory.ErrCannotSpill) && q.startedCount.Load()-finishedCount > 1, err
}

func (q *retryQueue) acquireSlot(ctx context.Context) bool {
	select {
	case q.slot <- struct{}{}:
		return true
	case <-ctx.Done():
	case <-time.After(retrySlotTimeout):
	}
	return false
}

// resumingWriter omits the prefix of its input that output has from earlier attempts, and verifies it by hash.
type resumingWriter struct {
	output                  io.Writer
	outputBytes, inputBytes int
	outputHash              uint64
	inputHash               maphash.Hash
}

func (w *resumingWriter) restartInput() {
	w.inputBytes = 0
	w.inputHash.Reset()
}

// hasMatchingPrefix reports whether the input of the current attempt equals what output has received.
func (w *resumingWriter) hasMatchingPrefix() bool {
	return w.outputBytes == 0 || w.inputBytes == w.outputBytes && w.inputHash.Sum64() == w.outputHash
}

func (w *resumingWriter) addInput(data []byte) {
	w.inputBytes += len(data)
	_, _ = w.inputHash.Write(data) // It never fails.
}

func (w *resumingWriter) Write(data []byte) (int, error) {
	skippedBytes := min(len(data), w.outputBytes-w.inputBytes)
	if w.addInput(data[:skippedBytes]); skippedBytes == len(data) {
		return skippedBytes, nil
	} else if !w.hasMatchingPrefix() {
		return skippedBytes, errOutputMismatch
	}
	byteCount, err := w.output.Write(data[skippedBytes:])
	w.addInput(data[skippedBytes:][:byteCount])
	w.outputBytes, w.outputHash = w.inputBytes, w.inputHash.Sum64()
	return skippedBytes + byteCount, err
}
