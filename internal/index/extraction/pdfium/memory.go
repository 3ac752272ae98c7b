package pdfium

import (
	"context"

	"github.com/palisade-docs/quire/internal/index/extraction/spillmemory"
)

// linearMemory is the memory of an instance. It implements experimental.LinearMemory.
type linearMemory struct {
	buffer   *spillmemory.Buffer
	maxBytes uint64
	// isExhausted is set once a growth past maxBytes has been refused.
	isExhausted bool
	// growthError is the first transient failure of a buffer of the instance.
	growthError error
}

func newLinearMemory(ctx context.Context, maxBytes int) (*linearMemory, error) {
	buffer, err := spillmemory.ReserveBuffer(ctx, maxBytes*saveMemoryFactor)
	return &linearMemory{buffer: buffer, maxBytes: uint64(maxBytes)}, err
}

func (m *linearMemory) Reallocate(byteCount uint64) []byte {
	if byteCount > m.maxBytes {
		m.isExhausted = true
		return nil
	}
	return m.growBuffer(m.buffer, int(byteCount))
}

// growBuffer returns nil once m.growthError is set.
func (m *linearMemory) growBuffer(buffer *spillmemory.Buffer, byteCount int) (data []byte) {
	if m.growthError == nil {
		data, m.growthError = buffer.GrowTo(byteCount)
	}
	return data
}

func (m *linearMemory) Free() { m.buffer.Close() }
