package gateway

import (
	"context"

	"github.com/palisade-docs/quire/internal/rpc/admission"
)

// memoryMeter adds many small allocations to the reservation of ctx, in steps of maxUnreservedBytes.
// It is not safe for concurrent use.
type memoryMeter struct {
	ctx context.Context
	// key selects the flow.
	key string
	// unreservedBytes is negative while an earlier reservation covers further allocations.
	unreservedBytes int
}

// chargeBytes is called before an allocation of byteCount, or directly after one whose size is bounded.
func (m *memoryMeter) chargeBytes(byteCount int) error {
	if m.unreservedBytes += byteCount; m.unreservedBytes <= maxUnreservedBytes {
		return nil
	}
	byteCount, m.unreservedBytes = m.unreservedBytes, 0
	return admission.ReserveMemory(m.ctx, m.key, int64(byteCount))
}
