//go:build !unix

package spillmemory

import (
	"context"
	"slices"
)

// Buffer grows on the Go heap.
type Buffer struct{ data []byte }

// ReserveBuffer returns an empty Buffer.
func ReserveBuffer(context.Context, int) (*Buffer, error) { return &Buffer{}, nil }

// GrowTo returns the buffer with the length byteCount, which is at least the previous one.
func (b *Buffer) GrowTo(byteCount int) ([]byte, error) {
	b.data = slices.Grow(b.data, byteCount-len(b.data))[:byteCount]
	return b.data, nil
}

// Close invalidates the results of GrowTo.
func (b *Buffer) Close() { b.data = nil }
