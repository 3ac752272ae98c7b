package pdfium

import "slices"

// linearMemory is the memory of an instance. It implements experimental.LinearMemory.
type linearMemory struct {
	data     []byte
	maxBytes uint64
	// isExhausted is set once a growth past maxBytes has been refused.
	isExhausted bool
}

func newLinearMemory(maxBytes int) (*linearMemory, error) {
	reserved, err := reserveMemory(maxBytes)
	return &linearMemory{data: reserved[:0], maxBytes: uint64(maxBytes)}, err
}

func (m *linearMemory) Reallocate(byteCount uint64) []byte {
	if byteCount > m.maxBytes {
		m.isExhausted = true
		return nil
	}
	m.data = slices.Grow(m.data, int(byteCount)-len(m.data))[:byteCount]
	return m.data
}

func (m *linearMemory) Free() {
	releaseMemory(m.data[:cap(m.data)])
	m.data = nil
}
