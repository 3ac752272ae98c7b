package blob

import (
	"context"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
)

const (
	// The running writes of chunks and of batches hold at most the node's memory divided by these.
	chunkWriteMemoryDivisor = 16
	batchWriteMemoryDivisor = 32
	// The running reads of each kind hold about the node's memory divided by readMemoryDivisor.
	readMemoryDivisor = 32
	minReadSlotCount  = 16
	// itemOverheadBytes is what a running write allocates for each item besides its data.
	itemOverheadBytes = 256
)

// admission bounds the memory of the requests of one kind that are using the disk. A file operation
// cannot be canceled, so such a request keeps its buffers after its caller has timed out and sent more.
type admission struct {
	maxWriteBytes int64
	writeBytes    atomic.Int64
	// readSlots has an element for each running read.
	readSlots chan struct{}
}

func newAdmission(memoryBytes, writeMemoryDivisor int64) *admission {
	return &admission{
		maxWriteBytes: memoryBytes / writeMemoryDivisor,
		readSlots:     make(chan struct{}, max(minReadSlotCount, memoryBytes/readMemoryDivisor/maxBulkResponseBytes)),
	}
}

func (h *Holder) getAdmission(kind blobpb.Kind) *admission {
	if kind == blobpb.Kind_KIND_BATCH {
		return h.batchAdmission
	}
	return h.chunkAdmission
}

// getChargedBytes returns the memory of a running write whose itemCount items have byteCount bytes.
func getChargedBytes(itemCount, byteCount int) int64 {
	return int64(byteCount + itemCount*itemOverheadBytes + callOverheadBytes)
}

// beginWrite returns Overloaded if the running writes have reached maxWriteBytes. It does not wait,
// because a waiting write would hold its items too. After a success the caller must call endWrite.
func (a *admission) beginWrite(chargedBytes int64) error {
	if runningBytes := a.writeBytes.Add(chargedBytes) - chargedBytes; runningBytes >= a.maxWriteBytes {
		a.endWrite(chargedBytes)
		return errcode.New(errcode.Overloaded, "%d bytes of writes are waiting for the disk; the limit is %d", runningBytes, a.maxWriteBytes)
	}
	return nil
}

func (a *admission) endWrite(chargedBytes int64) { a.writeBytes.Add(-chargedBytes) }

// beginRead waits for a slot until ctx ends. After a success the caller must call endRead.
func (a *admission) beginRead(ctx context.Context) error {
	select {
	case a.readSlots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return errcode.New(errcode.Unavailable, "the request ended while %d reads were waiting for the disk", cap(a.readSlots))
	}
}

func (a *admission) endRead() { <-a.readSlots }
