package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/gateway/commit/pipeline"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// commitTimeout bounds a small commit. The timeouts of its stages add up to much more.
	commitTimeout = 4800 * time.Millisecond
	// prepareTimeout is the part of it before the commit joins a batch, which it cannot leave.
	prepareTimeout = commitTimeout - pipeline.StoreTimeout - 300*time.Millisecond
	// largePrepareTimeout is that part of any other commit. It is twice the default conflict window.
	largePrepareTimeout = time.Minute

	maxSmallCommitBytes = 1 << 20
	maxSmallWriteCount  = 1000
)

// isSmallCommit reports whether the work of a request is bounded by its size, and that size is small.
func isSmallCommit(request *quirev1.CommitRequest, requestBytes int) bool {
	return requestBytes <= maxSmallCommitBytes && len(request.Writes) <= maxSmallWriteCount &&
		!slices.ContainsFunc(request.Writes, IsRecursiveWrite) &&
		!slices.ContainsFunc(request.Reads, func(read *quirev1.ReadDependency) bool {
			_, isListing := read.GetTarget().(*quirev1.ReadDependency_Listing)
			return isListing
		})
}

// IsRecursiveWrite reports whether w covers all keys under a prefix.
func IsRecursiveWrite(w *quirev1.Write) bool {
	return w.GetDelete().GetRecursive() || w.GetMove().GetRecursive() || w.GetCopy().GetRecursive()
}

// checkPrepareDeadline refuses a commit whose ctx has ended before its record was sent.
func checkPrepareDeadline(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return errcode.New(errcode.Unavailable, "the transaction was not ready for the log in time: %v", err)
	}
	return nil
}
