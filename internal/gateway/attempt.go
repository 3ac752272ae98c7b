package gateway

import (
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
)

const (
	// typicalKeyCount covers the keys of a folder transaction. A larger commit allocates its slices.
	typicalKeyCount = 16
	// maxPooledBufferBytes bounds the buffer of a pooled commitAttempt.
	maxPooledBufferBytes = 64 << 10
)

// commitAttempt is the state of one Commit call. It is pooled, so nothing may refer to its memory
// after the call.
type commitAttempt struct {
	id           string
	record       certifier.Record
	outcome      certifier.Outcome
	nextSnapshot keyspace.Version
	// deadline is zero for a commit that is not small.
	deadline   time.Time
	turnTicket turn.Ticket
	// isTurnWriter reports that the commit holds turnTicket and writes under the name of that turn.
	isTurnWriter bool

	reads   readSet
	planner planner
	// buffer holds the new descriptors, the bundle and the record, one after another.
	buffer []byte
	// The slices of the attempt start in these arrays.
	arrays struct {
		writes                        [typicalKeyCount / 2]write
		readKeys, writeKeys, operands [typicalKeyCount]string
		clientReadKeys                [4]string
		readRanges                    [2]keyspace.Range
		states                        [typicalKeyCount]keyState
		mutations                     [typicalKeyCount]object.Mutation
		recipients                    [8]topology.NodeID
	}
}

var attemptPool = sync.Pool{New: func() any { return new(commitAttempt) }}

// acquireAttempt returns an empty commitAttempt, which the caller passes to releaseAttempt.
func acquireAttempt() *commitAttempt {
	a := attemptPool.Get().(*commitAttempt)
	a.reads.keys, a.reads.ranges = a.arrays.readKeys[:0], a.arrays.readRanges[:0]
	return a
}

func releaseAttempt(a *commitAttempt) {
	buffer := a.buffer[:0]
	*a = commitAttempt{}
	if cap(buffer) <= maxPooledBufferBytes {
		a.buffer = buffer
	}
	attemptPool.Put(a)
}

// appendEncoding returns the bytes that encode appends to the attempt's buffer. Earlier results stay valid.
func (a *commitAttempt) appendEncoding(expectedBytes int, encode func(buffer []byte) []byte) []byte {
	if expectedBytes > cap(a.buffer)-len(a.buffer) {
		a.buffer = make([]byte, 0, max(expectedBytes, min(2*cap(a.buffer)+expectedBytes, maxPooledBufferBytes)))
	}
	offset := len(a.buffer)
	a.buffer = encode(a.buffer)
	return a.buffer[offset:len(a.buffer):len(a.buffer)]
}
