package spillmemory

import "context"

// maxHeapBytes is the size up to which a mapping costs more than it saves.
const maxHeapBytes = 1 << 20

// AllocateBytes returns byteCount zeros, which are valid until release is first called.
func AllocateBytes(ctx context.Context, byteCount int) (data []byte, release func()) {
	if byteCount > maxHeapBytes {
		if buffer, err := ReserveBuffer(ctx, byteCount); err == nil {
			return buffer.GrowTo(byteCount), buffer.Close
		}
	}
	return make([]byte, byteCount), func() {}
}
