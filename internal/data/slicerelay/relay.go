package slicerelay

import (
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

const (
	// These bound Slices.MaxDelayUs at a reader and at a relay.
	maxArrivalTimeout = 40 * time.Millisecond
	maxRelayDelay     = 10 * time.Millisecond
	// A relay sends at once when it has fullRelayBytes, and drops what arrives at maxRelayBytes.
	fullRelayBytes = 1 << 20
	maxRelayBytes  = 32 << 20
)

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// buffersByNode has the entries of the next message to each node.
type buffersByNode map[topology.NodeID]*[]byte

func (b buffersByNode) addEntry(id topology.NodeID, added entry) (byteCount int) {
	buffer := b[id]
	if buffer == nil {
		buffer = bufferPool.Get().(*[]byte)
		b[id] = buffer
	}
	previousLength := len(*buffer)
	if *buffer = appendEntry(*buffer, added); len(*buffer) > maxEntriesBytes {
		*buffer = (*buffer)[:previousLength]
	}
	return len(*buffer) - previousLength
}

func releaseBuffer(buffer *[]byte) {
	if *buffer = (*buffer)[:0]; cap(*buffer) <= fullRelayBytes {
		bufferPool.Put(buffer)
	}
}

// relay collects the entries for each reader. It is a state machine without I/O or clock. The zero value is empty.
type relay struct {
	buffers   buffersByNode
	byteCount int
	// dueTime is the earliest deadline of the entries, and maxDelay the longest of their delays.
	dueTime  time.Time
	maxDelay time.Duration
}

// addEntries reports whether dueTime has become earlier.
func (r *relay) addEntries(entries []byte, maxDelay time.Duration, now time.Time) (isEarlier bool) {
	if isEarlier = r.buffers == nil; isEarlier {
		r.buffers = buffersByNode{}
	}
	var slicer object.Slicer
	for received := range decodeEntries(entries) {
		slicer.SetBundle(received.content)
		for _, reader := range received.readers {
			if r.byteCount < maxRelayBytes {
				r.byteCount += r.buffers.addEntry(reader.ReaderID, entry{id: received.id, content: slicer.SelectSlices(reader.Slices)})
			}
		}
	}
	if r.maxDelay, maxDelay = max(r.maxDelay, maxDelay), min(maxDelay, maxRelayDelay); r.byteCount >= fullRelayBytes {
		maxDelay = 0
	}
	if isEarlier = isEarlier || now.Add(maxDelay).Before(r.dueTime); isEarlier {
		r.dueTime = now.Add(maxDelay)
	}
	return isEarlier
}
