package blob

import (
	"context"
	"errors"
)

// anyGarbagePercent selects every pack that has garbage.
const anyGarbagePercent = 100

// EraseGarbage removes the bytes of all swept chunks. Those of the batches so far follow when the bundle floor passes them.
func (h *Holder) EraseGarbage(ctx context.Context) error {
	ctx, cancel := h.limitToLifetime(ctx)
	defer cancel()
	err := h.batches.log.RetireFiles()
	if err != nil {
		err = reportLogFailure(h.env, h.batches.log, err)
	}
	err = errors.Join(err, h.batches.reclaimBelow(h.batches.getFloor()))
	return errors.Join(err, h.useChunks(func(chunks *chunkStore) error { return chunks.compactPacks(ctx, anyGarbagePercent) }))
}
