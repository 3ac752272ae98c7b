package transport

import (
	"math/bits"
	"sync"
)

// Pooled buffers hold a power of two from 32 KiB to 8 MiB, plus bufferSlackBytes. The garbage collector empties
// the pools, and a connection holds a buffer only while it has bytes in it.
const (
	minBufferBytesLog2 = 15
	maxBufferBytesLog2 = 23
	minBufferBytes     = 1 << minBufferBytesLog2
	// bufferSlackBytes keeps the frame of a full chunk from taking a buffer of twice its size.
	bufferSlackBytes = 8 << 10
)

var bufferPools [maxBufferBytesLog2 - minBufferBytesLog2 + 1]sync.Pool

type buffer struct {
	data []byte
	// writtenBytes is the length of the prefix of data that has been written to the socket.
	writtenBytes int
}

func getSizeClass(capacity int) int {
	return bits.Len(uint(max(capacity-bufferSlackBytes, minBufferBytes)-1)) - minBufferBytesLog2
}

// acquireBuffer returns an empty buffer with at least the given capacity.
func acquireBuffer(capacity int) *buffer {
	sizeClass := getSizeClass(capacity)
	if sizeClass >= len(bufferPools) {
		return &buffer{data: make([]byte, 0, capacity)}
	}
	if pooled, ok := bufferPools[sizeClass].Get().(*buffer); ok {
		return pooled
	}
	return &buffer{data: make([]byte, 0, minBufferBytes<<sizeClass+bufferSlackBytes)}
}

func releaseBuffer(released *buffer) {
	if sizeClass := getSizeClass(cap(released.data)); sizeClass < len(bufferPools) {
		*released = buffer{data: released.data[:0]}
		bufferPools[sizeClass].Put(released)
	}
}
