package heapsize

import "sync/atomic"

const (
	// ballastPerProcessor follows the processor count because the allocation rate does.
	ballastPerProcessor = 32 << 20
	maxBallastBytes     = 1 << 30
	// The runtime zeroes a whole piece if it begins in used memory, so pieces are small.
	ballastPieceBytes = 4 << 20
	// ballastBlockBytes is the unit in which the collector scans a large object.
	ballastBlockBytes = 128 << 10
)

// ballastPiece is never written, so it is not resident. Like any live heap, it permits garbage.
//
// The collector also credits each block as marking work, up to its pointer, at almost no cost. A goroutine that allocates
// during a cycle must take 64 KiB of such credit, or else mark that much itself. Without it, a few hundred concurrent
// requests therefore all stop until they have marked the whole heap. See journal/heap.md.
type ballastPiece [ballastPieceBytes / ballastBlockBytes]struct {
	_ [ballastBlockBytes - 8]byte
	_ *byte
}

// ballast is nil until allocateBallast, which may run beside the nodes of the same process.
var ballast atomic.Pointer[[]*ballastPiece]

// computeBallastBytes follows memoryLimit too, because each byte of ballast permits one of garbage.
func computeBallastBytes(memoryLimit int64, processorCount int) int64 {
	return min(int64(processorCount)*ballastPerProcessor, maxBallastBytes, memoryLimit/memoryDivisor)
}

func allocateBallast(byteCount int64) {
	pieces := make([]*ballastPiece, byteCount/ballastPieceBytes)
	for index := range pieces {
		pieces[index] = new(ballastPiece)
	}
	ballast.Store(&pieces)
}

func getBallastBytes() int64 {
	if pieces := ballast.Load(); pieces != nil {
		return int64(len(*pieces)) * ballastPieceBytes
	}
	return 0
}
