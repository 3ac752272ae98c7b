package topology

import (
	"sync"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// CommitPosition states that the entries which produced Version and MapEpoch lie at or below LogIndex,
// and were committed in Term or an earlier one. A forced recovery uses it to decide whether the log that
// it retains includes everything that a node has seen.
type CommitPosition struct {
	Version                  keyspace.Version
	MapEpoch, Term, LogIndex uint64
}

// DecodeCommitPosition accepts nil.
func DecodeCommitPosition(message *topologypb.CommitPosition) CommitPosition {
	return CommitPosition{message.GetVersion(), message.GetMapEpoch(), message.GetTerm(), message.GetLogIndex()}
}

// Encode returns the message form of p.
func (p CommitPosition) Encode() *topologypb.CommitPosition {
	return &topologypb.CommitPosition{Version: p.Version, MapEpoch: p.MapEpoch, Term: p.Term, LogIndex: p.LogIndex}
}

// IsInLog reports whether a log that ends with an entry of lastTerm at lastIndex has the entries of p.
// A leader has every entry that was committed in an earlier term, and never rewrites its own log.
func (p CommitPosition) IsInLog(lastTerm, lastIndex uint64) bool {
	return p.Term <= lastTerm && p.LogIndex <= lastIndex
}

// PositionTracker holds the newest CommitPosition that a node has observed. The zero value is usable.
type PositionTracker struct {
	mutex    sync.Mutex
	position CommitPosition
}

// Observe must be called before the node acts on the version or the map epoch of position. A position
// with nothing newer is ignored, because its higher term or index would only weaken the statement.
func (t *PositionTracker) Observe(position CommitPosition) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if known := t.position; position.Version > known.Version || position.MapEpoch > known.MapEpoch {
		t.position = CommitPosition{
			max(known.Version, position.Version), max(known.MapEpoch, position.MapEpoch),
			max(known.Term, position.Term), max(known.LogIndex, position.LogIndex),
		}
	}
}

// GetPosition returns a position that covers all observed ones.
func (t *PositionTracker) GetPosition() CommitPosition {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.position
}
