package slicerelay

import (
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

const (
	// These bound the waits at a reader and at a relay.
	maxArrivalTimeout = 40 * time.Millisecond
	maxRelayDelay     = 20 * time.Millisecond
	// A relay holds an entry for relayDelayFactor times Slices.RoundTripUs.
	relayDelayFactor = 2
	// Batches above maxBatchBytes are not relayed.
	maxBatchBytes = 1 << 20
	// A relay sends at once when it has fullRelayBytes, and drops what arrives at maxRelayBytes.
	fullRelayBytes = 2 << 20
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
	if *buffer = (*buffer)[:0]; cap(*buffer) <= maxBatchBytes {
		bufferPool.Put(buffer)
	}
}

// relay collects the entries for each reader. It is a state machine without I/O or clock. The zero value is empty.
type relay struct {
	buffers   buffersByNode
	byteCount int
	// dueTime is the earliest deadline of the entries, and roundTrip the longest of their round trips.
	dueTime   time.Time
	roundTrip time.Duration
}

// addEntries reports whether dueTime has become earlier.
func (r *relay) addEntries(entries []byte, roundTrip time.Duration, now time.Time) (isEarlier bool) {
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
	delay := min(relayDelayFactor*roundTrip, maxRelayDelay)
	if r.roundTrip = max(r.roundTrip, roundTrip); r.byteCount >= fullRelayBytes {
		delay = 0
	}
	if isEarlier = isEarlier || now.Add(delay).Before(r.dueTime); isEarlier {
		r.dueTime = now.Add(delay)
	}
	return isEarlier
}
