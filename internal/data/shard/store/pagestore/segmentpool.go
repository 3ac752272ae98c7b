package pagestore

const (
	// maxSpareSegmentCount covers the segments that one advance of the floors frees.
	maxSpareSegmentCount = 64
	// minMappedBytes is the smallest segment buffer that is allocated outside the Go heap.
	minMappedBytes = 1 << 20
)

// segmentPool recycles the buffers of history segments. They are outside the Go heap, because the
// garbage collector would let as much garbage accumulate as there is history.
type segmentPool struct {
	segmentBytes int
	spareBuffers chan []byte
}

func newSegmentPool(segmentBytes int) segmentPool {
	return segmentPool{segmentBytes: segmentBytes, spareBuffers: make(chan []byte, maxSpareSegmentCount)}
}

// acquireBuffer returns a buffer of segmentBytes, or of minBytes if that is more.
func (p segmentPool) acquireBuffer(minBytes int) (buffer []byte) {
	if minBytes > p.segmentBytes {
		return make([]byte, minBytes)
	}
	select {
	case buffer = <-p.spareBuffers:
		return buffer
	default:
	}
	if p.segmentBytes >= minMappedBytes {
		buffer = allocateSlab(p.segmentBytes)
	}
	if buffer == nil {
		buffer = make([]byte, p.segmentBytes)
	}
	return buffer
}

// releaseBuffer ends all use of buffer, which may be nil.
func (p segmentPool) releaseBuffer(buffer []byte) {
	if len(buffer) == p.segmentBytes {
		select {
		case p.spareBuffers <- buffer:
		default:
			freeSlab(buffer)
		}
	}
}

// prepareBuffer takes the page faults of the next buffer, so that the writer does not.
func (p segmentPool) prepareBuffer() {
	if len(p.spareBuffers) == 0 {
		buffer := p.acquireBuffer(0)
		clear(buffer)
		p.releaseBuffer(buffer)
	}
}

// freeBuffers frees the spare buffers. No other call may run concurrently.
func (p segmentPool) freeBuffers() {
	for len(p.spareBuffers) > 0 {
		freeSlab(<-p.spareBuffers)
	}
}
