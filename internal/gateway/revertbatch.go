package gateway

import (
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// A batched revert only creates keys, in key order, so it can stop after any batch and repeat any batch. No order of batches
// makes a revert in place safe. See journal/batched-revert.md.

// A batch ends at one of these limits.
const (
	maxRevertBatchWriteCount = 10_000
	maxRevertBatchKeyCount   = 100_000
	maxRevertBatchBytes      = keyspace.MaxRecordBytes / 2
)

// repeatedBatchMarker precedes the position of a batch that must be repeated, since an empty next_start ends the revert.
// It starts no key, and nodes of release 0.6.0 use it too.
const repeatedBatchMarker = "\xff\x00\x00"

// parseBatchStart returns the first key of a batch, without the prefix of the revert.
func parseBatchStart(start []byte) (position string, err error) {
	position = strings.TrimPrefix(string(start), repeatedBatchMarker)
	if strings.HasPrefix(position, repeatedBatchMarker[:1]) {
		return "", errcode.New(errcode.InvalidArgument, "past.start is malformed; expected the next_start of the previous batch")
	}
	return position, nil
}

func (r revertPlan) isBatchFull(keyCount int) bool {
	return keyCount >= maxRevertBatchKeyCount || r.writeCount >= maxRevertBatchWriteCount || r.operandBytes >= maxRevertBatchBytes
}

// correctResentRevert follows the decision of attempt, which admitAndCertify may have refused with planErr. If another request has decided
// the id, its plan may have had another end, so the caller must repeat the batch.
func correctResentRevert(attempt *commitAttempt, request *quirev1.CommitRequest, planErr error) {
	if len(request.Writes) != 1 || !attempt.outcome.IsDuplicate && planErr == nil {
		return
	}
	switch past := request.Writes[0].GetCopy().GetPast(); {
	case past.GetBatched():
		attempt.revert = &quirev1.RevertResult{NextStart: []byte(repeatedBatchMarker + strings.TrimPrefix(string(past.Start), repeatedBatchMarker))}
	case planErr != nil && !attempt.lease.hasTimedOut || attempt.record.ID.Snapshot == 0:
		// The counts are those of another snapshot.
		attempt.revert = nil
	}
}
