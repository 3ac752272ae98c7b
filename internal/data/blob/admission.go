package blob

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/admission"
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

// diskQueues bounds the memory of the requests of one kind that are using the disk. A file operation
// cannot be canceled, so such a request keeps its buffers after its caller has timed out and sent more.
type diskQueues struct{ writes, reads admission.Queue }

func newDiskQueues(memoryBytes, writeMemoryDivisor int64) *diskQueues {
	return &diskQueues{
		// The only flow gets four fifths of the capacity.
		writes: admission.Queue{Name: "bytes that wait for the disk", Capacity: memoryBytes / writeMemoryDivisor * 5 / 4},
		reads:  admission.Queue{Capacity: admission.ComputeSlotCapacity(max(minReadSlotCount, memoryBytes/readMemoryDivisor/maxBulkResponseBytes))},
	}
}

func (h *Holder) getAdmission(kind blobpb.Kind) *diskQueues {
	if kind == blobpb.Kind_KIND_BATCH {
		return h.batchAdmission
	}
	return h.chunkAdmission
}

// getChargedBytes returns the memory of a running write whose itemCount items have byteCount bytes.
func getChargedBytes(itemCount, byteCount int) int64 {
	return int64(byteCount + itemCount*itemOverheadBytes + callOverheadBytes)
}

// admitWrite does not wait, because a waiting write would hold its items too. Writes that exceed the
// queue run one at a time.
func (q *diskQueues) admitWrite(chargedBytes int64) (admission.Ticket, error) {
	return q.writes.TryAdmit(admission.Flow{}, min(chargedBytes, q.writes.Capacity/2))
}

func (q *diskQueues) admitRead(ctx context.Context) (admission.Ticket, error) {
	ticket, err := q.reads.WaitForAdmission(ctx, admission.Flow{}, admission.SlotCost)
	if err != nil {
		return ticket, errcode.New(errcode.Unavailable, "the request ended while other reads were waiting for the disk")
	}
	return ticket, nil
}
