package pdfium

import (
	"context"

	"github.com/palisade-docs/quire/internal/index/extraction/spillmemory"
)

// linearMemory is the memory of an instance. It implements experimental.LinearMemory.
type linearMemory struct {
	buffer   *spillmemory.Buffer
	data     []byte
	maxBytes uint64
	// isExhausted is set once a growth past maxBytes has been refused.
	isExhausted bool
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
	m.data = m.buffer.GrowTo(int(byteCount))
	return m.data
}

func (m *linearMemory) Free() { m.buffer.Close() }
