package builder

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

const (
	// maxBufferedBodyBytes is the largest body that is read whole before it is tokenized.
	maxBufferedBodyBytes = 1 << 20
	parallelReadCount    = 16
	// maxBatchFailureCount ends the reads of a batch, since each failure may take seconds.
	maxBatchFailureCount = 2 * parallelReadCount
)

var errReadSkipped = errors.New("the body was not read, since too many others of its batch were unreadable")

// documentBody is the input of one document. content is nil for a streamed body.
type documentBody struct {
	descriptor object.Descriptor
	content    []byte
	err        error
}

// readBodies returns a body for each job. It fails only when ctx ends.
func (l *lineage) readBodies(ctx context.Context, jobs []tokenizerJob, limiter *throttle.Limiter) ([]documentBody, error) {
	bodies := make([]documentBody, len(jobs))
	var unread []*documentBody
	byteCount := len(jobs) * jobOverheadBytes
	for index, job := range jobs {
		body := &bodies[index]
		if body.err = body.descriptor.Decode(job.descriptor); body.err != nil || isStreamed(&body.descriptor) {
			continue
		}
		byteCount += int(body.descriptor.Size)
		if body.content = body.descriptor.Inline; len(body.descriptor.Chunks) > 0 {
			unread = append(unread, body)
		}
	}
	if err := limiter.WaitForBytes(ctx, byteCount); err != nil {
		return nil, err
	}
	unread = l.readSingleChunkBodies(ctx, unread)
	var nextIndex, failureCount atomic.Int64
	var readers sync.WaitGroup
	for range min(len(unread), parallelReadCount) {
		readers.Go(func() {
			defer l.partition.recoverPanic()
			for index := nextIndex.Add(1) - 1; index < int64(len(unread)); index = nextIndex.Add(1) - 1 {
				body := unread[index]
				if body.err = errReadSkipped; failureCount.Load() < maxBatchFailureCount && ctx.Err() == nil {
					body.content, body.err = l.host.config.Blobs.ReadBody(ctx, &body.descriptor, 0, body.descriptor.Size)
				}
				if body.err != nil {
					failureCount.Add(1)
				}
			}
		})
	}
	readers.Wait()
	return bodies, ctx.Err()
}

// readSingleChunkBodies reads the bodies that have one chunk with a few calls for all of them, and
// returns the bodies that are still unread.
func (l *lineage) readSingleChunkBodies(ctx context.Context, bodies []*documentBody) (unread []*documentBody) {
	var requested []*documentBody
	var refs []object.ChunkRef
	for _, body := range bodies {
		if chunks := body.descriptor.Chunks; len(chunks) == 1 {
			requested, refs = append(requested, body), append(refs, chunks[0])
		} else {
			unread = append(unread, body)
		}
	}
	for index, content := range l.host.config.Blobs.TryGetChunks(ctx, refs) {
		if requested[index].content = content; content == nil {
			unread = append(unread, requested[index])
		}
	}
	return unread
}

// openChunks streams the body of descriptor at the rate of limiter.
func (l *lineage) openChunks(ctx context.Context, descriptor *object.Descriptor, limiter *throttle.Limiter) io.Reader {
	return &object.ChunkReader{Chunks: descriptor.Chunks, GetChunk: func(ref object.ChunkRef) ([]byte, error) {
		if err := limiter.WaitForBytes(ctx, int(ref.Size)); err != nil {
			return nil, err
		}
		return l.host.config.Blobs.GetChunk(ctx, ref)
	}}
}
