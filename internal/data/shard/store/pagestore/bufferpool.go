package pagestore

import "sync"

const (
	// maxHeapBufferCount buffers come from the Go heap, so that a small store stays small.
	maxHeapBufferCount = 1024
	slabBufferCount    = 4096
)

// bufferPool recycles the buffers of pages. Most are in slabs of huge pages: a write visits pages at
// random, and would otherwise spend a third of its time on address translation.
type bufferPool struct {
	bufferBytes int

	mutex sync.Mutex
	// free is a stack, so that the next buffer is one that is still in the CPU cache.
	free            [][]byte
	heapBufferCount int
	slabs           [][]byte
	// unused is the part of the last slab that no buffer has used.
	unused []byte
}

// acquireBuffer returns an empty buffer for at least length bytes.
func (p *bufferPool) acquireBuffer(length int) (buffer []byte) {
	if length > p.bufferBytes {
		return make([]byte, 0, length)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if count := len(p.free); count > 0 {
		buffer, p.free = p.free[count-1], p.free[:count-1]
		return buffer
	}
	if len(p.unused) == 0 && p.heapBufferCount >= maxHeapBufferCount {
		if p.unused = allocateSlab(slabBufferCount * p.bufferBytes); p.unused != nil {
			p.slabs = append(p.slabs, p.unused)
		}
	}
	if len(p.unused) == 0 {
		p.heapBufferCount++
		return make([]byte, 0, p.bufferBytes)
	}
	buffer, p.unused = p.unused[:0:p.bufferBytes], p.unused[p.bufferBytes:]
	return buffer
}

// releaseBuffer ends all use of buffer, which may be nil.
func (p *bufferPool) releaseBuffer(buffer []byte) {
	if cap(buffer) == p.bufferBytes {
		p.mutex.Lock()
		p.free = append(p.free, buffer[:0])
		p.mutex.Unlock()
	}
}

// freeSlabs ends all use of all buffers.
func (p *bufferPool) freeSlabs() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, slab := range p.slabs {
		freeSlab(slab)
	}
	p.free, p.slabs, p.unused = nil, nil, nil
}
