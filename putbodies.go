package quire

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	// Limits on the put bodies that travel in the commit request. The others are uploaded first.
	maxEmbeddedBodyBytes  = 256 << 10
	maxEmbeddedTotalBytes = 8 << 20
	// minUploadedBodyBytes is about the size of a handle. Uploading a smaller body saves nothing.
	minUploadedBodyBytes = 256
	// Limits on the concurrent uploads of one commit.
	maxParallelUploadCount = 128
	maxParallelUploadBytes = (parallelPartCount + 1) * partBytes
)

// uploadedBodies holds the put bodies that were uploaded for a transaction, by SHA-256. The attempts
// of one Transact share it, so a retry uploads nothing again.
type uploadedBodies struct {
	mutex   sync.Mutex
	uploads map[[sha256.Size]byte]*Upload
}

// releaseUploads allows a nil receiver.
func (b *uploadedBodies) releaseUploads() {
	if b == nil {
		return
	}
	for _, upload := range b.uploads {
		upload.Release()
	}
}

func (b *uploadedBodies) uploadOnce(ctx context.Context, client *Client, body []byte) (*Upload, error) {
	digest := sha256.Sum256(body)
	b.mutex.Lock()
	upload := b.uploads[digest]
	b.mutex.Unlock()
	if upload != nil {
		return upload, nil
	}
	upload, err := client.Upload(ctx, bytes.NewReader(body), ExpectSize(int64(len(body))))
	if err != nil {
		return nil, err
	}
	upload.body = nil
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if concurrent := b.uploads[digest]; concurrent != nil {
		upload.Release()
		return concurrent, nil
	}
	b.uploads[digest] = upload
	return upload, nil
}

// selectUploads returns the puts whose bodies do not fit the commit request, largest first.
func (t *Tx) selectUploads() []*putWrite {
	totalBytes, maxTotalBytes := 0, maxEmbeddedTotalBytes
	if t.uploadsAllBodies {
		maxTotalBytes = 0
	}
	for _, next := range t.writes {
		if next.put != nil && next.put.upload == nil {
			totalBytes += len(next.put.body)
		}
	}
	if totalBytes <= min(maxEmbeddedBodyBytes, maxTotalBytes) {
		return nil
	}
	var puts []*putWrite
	for _, next := range t.writes {
		if next.put != nil && next.put.upload == nil && len(next.put.body) >= minUploadedBodyBytes {
			puts = append(puts, next.put)
		}
	}
	slices.SortStableFunc(puts, func(a, b *putWrite) int { return cmp.Compare(len(b.body), len(a.body)) })
	for index, put := range puts {
		if len(put.body) <= maxEmbeddedBodyBytes && totalBytes <= maxTotalBytes {
			return puts[:index]
		}
		totalBytes -= len(put.body)
	}
	return puts
}

// uploadLargeBodies sets the upload of each put that selectUploads returns.
func (t *Tx) uploadLargeBodies(ctx context.Context) error {
	puts := t.selectUploads()
	if len(puts) == 0 {
		return nil
	}
	if t.bodies == nil {
		t.bodies = &uploadedBodies{uploads: map[[sha256.Size]byte]*Upload{}}
	}
	uploaders, uploadersCtx := errgroup.WithContext(ctx)
	budget := semaphore.NewWeighted(maxParallelUploadBytes)
	for _, put := range puts {
		weight := int64(min(max(len(put.body), maxParallelUploadBytes/maxParallelUploadCount), maxParallelUploadBytes))
		if budget.Acquire(uploadersCtx, weight) != nil {
			uploaders.Go(func() error { return newContextError(uploadersCtx) })
			break
		}
		uploaders.Go(func() (err error) {
			defer budget.Release(weight)
			put.upload, err = t.bodies.uploadOnce(uploadersCtx, t.session.client, put.body)
			return err
		})
	}
	return uploaders.Wait()
}

// checkUploadPredecessors refuses an empty Upload whose reader has given its bytes to an Upload that is neither committed nor in writes.
func checkUploadPredecessors(writes []write) error {
	for _, next := range writes {
		if next.put == nil || next.put.upload == nil {
			continue
		}
		isCommitted := next.put.upload.isPredecessorCommitted
		if isCommitted == nil || isCommitted.Load() || slices.ContainsFunc(writes, func(other write) bool {
			return other.put != nil && other.put.upload != nil && other.put.upload.isCommitted == isCommitted
		}) {
			continue
		}
		return newError(CodeInvalidArgument, "the Upload for key %q is empty, and an Upload that is not committed has read the same reader; put that one, or pass ExpectSize(0)", next.key)
	}
	return nil
}

func markUploadsCommitted(writes []write) {
	for _, next := range writes {
		if next.put != nil && next.put.upload != nil && next.put.upload.isCommitted != nil {
			next.put.upload.isCommitted.Store(true)
		}
	}
}

// uploadedKeys holds the keys at which the attempts of one Transact have put an Upload that is not empty.
type uploadedKeys map[string]struct{}

// checkAttempt refuses an empty Upload at such a key. The function has then uploaded from a stream that its earlier run exhausted.
func (keys *uploadedKeys) checkAttempt(writes []write) (err error) {
	for _, next := range writes {
		if next.put == nil || next.put.upload == nil || next.put.upload.Size > 0 {
			continue
		}
		if _, wasUploaded := (*keys)[next.key]; wasUploaded {
			err = newError(CodeInvalidArgument, "the Upload for key %q is empty, unlike that of an earlier attempt; call Upload before Transact, or Put an empty body", next.key)
		}
	}
	for _, next := range writes {
		if next.put != nil && next.put.upload != nil && next.put.upload.Size > 0 {
			if *keys == nil {
				*keys = uploadedKeys{}
			}
			(*keys)[next.key] = struct{}{}
		}
	}
	return err
}
