package spillmemory

import "context"

// maxHeapBytes is the size up to which a mapping costs more than it saves.
const maxHeapBytes = 1 << 20

// AllocateBytes returns byteCount zeros, which are valid until release is first called. An error is transient, and needs no release.
func AllocateBytes(ctx context.Context, byteCount int) (data []byte, release func(), err error) {
	if byteCount > maxHeapBytes {
		if buffer, err := ReserveBuffer(ctx, byteCount); err == nil {
			if data, err = buffer.GrowTo(byteCount); err != nil {
				buffer.Close()
			}
			return data, buffer.Close, err
		}
	}
	return make([]byte, byteCount), func() {}, nil
}
