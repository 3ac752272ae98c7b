package workload

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	mathrand "math/rand/v2"
)

const (
	largeBodyPercent = 1
	// retainedLargeBodyCount uploads exist before a large body overwrites one, which bounds the live bytes.
	retainedLargeBodyCount = 8
)

// largeBodies makes 1% of the folder transactions upload a large body and put it in their commit.
type largeBodies struct {
	emptyScenario
	uploader Uploader
}

func newLargeBodies(r *runner) (scenario, error) {
	uploader, canUpload := r.backend.(Uploader)
	if !canUpload {
		return nil, fmt.Errorf("scenario %s needs a backend with streaming uploads", ScenarioLargeBodies)
	}
	s := &largeBodies{uploader: uploader}
	r.replaceTransactions(largeBodyPercent, &operation{name: "large_body", execute: s.runTransaction})
	return s, nil
}

func (s *largeBodies) runTransaction(ctx context.Context, w *worker, folder int) result {
	// The body is incompressible and new even if the run's seed is repeated.
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // It never fails.
	attachment, err := s.uploader.Upload(ctx, io.LimitReader(mathrand.NewChaCha8(seed), w.options.LargeBodyBytes))
	if err != nil {
		return result{err: err}
	}
	defer attachment.Release()
	before := w.uploads.acquireUpload(folder, retainedLargeBodyCount, w.random)
	settleUpload := w.beginUploadWrite(before, upload{folder: before.folder, number: before.number, exists: true, checksum: attachment.Checksum})
	move := w.beginBalancedMove(folder)
	move.request.Attachment, move.request.AttachmentKey = attachment, w.getUploadKey(before)
	version, err := move.commit(ctx)
	w.ledger.settleOutcome(version, err, func(isCommitted bool, version uint64) {
		move.settleBalanced(isCommitted, version)
		settleUpload(isCommitted, version)
	})
	return move.buildResult(err)
}
