package s3gateway

import (
	"io"
	"sync"
)

// The blocks hold one part of an upload, so hashing continues while the client processes that part.
const (
	hashBlockBytes  = 1 << 20
	hashBlockCount  = 4
	hashBufferBytes = hashBlockCount * hashBlockBytes
)

// backgroundHash feeds a hash on another core. MD5 is slower than the rest of an upload together.
type backgroundHash struct {
	// current is the block that Write is filling, or nil.
	current      []byte
	filled, free chan []byte
	worker       sync.WaitGroup
}

// startBackgroundHash returns a writer for target. The caller must call finishHashing.
func startBackgroundHash(target io.Writer) *backgroundHash {
	h := &backgroundHash{filled: make(chan []byte, hashBlockCount), free: make(chan []byte, hashBlockCount)}
	for range hashBlockCount {
		h.free <- nil
	}
	h.worker.Go(func() {
		for block := range h.filled {
			_, _ = target.Write(block)
			h.free <- block[:0]
		}
	})
	return h
}

func (h *backgroundHash) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		if h.current == nil {
			if h.current = <-h.free; h.current == nil {
				h.current = make([]byte, 0, hashBlockBytes)
			}
		}
		count := min(len(remaining), hashBlockBytes-len(h.current))
		h.current, remaining = append(h.current, remaining[:count]...), remaining[count:]
		if len(h.current) == hashBlockBytes {
			h.filled <- h.current
			h.current = nil
		}
	}
	return len(data), nil
}

// finishHashing returns once the target has received every byte.
func (h *backgroundHash) finishHashing() {
	if h.current != nil {
		h.filled <- h.current
	}
	close(h.filled)
	h.worker.Wait()
}
