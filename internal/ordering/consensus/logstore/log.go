package logstore

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

const (
	// MaxEntryBytes bounds the data of one entry.
	MaxEntryBytes = 16 << 20
	maxCacheBytes = 32 << 20
	// entryOverheadBytes approximates the memory that an entry takes besides its data.
	entryOverheadBytes = 192
	slotsPerPage       = 1024
)

// placeholderBytes backs the data of placeholders. It is never read or written, so it takes address
// space only.
var placeholderBytes [MaxEntryBytes]byte

// IsPlaceholder reports whether entry stands for an uncached entry. A placeholder has the right
// index, term and data length; Log.GetPosition and Files.ReadData supply its data.
func IsPlaceholder(entry *raftpb.Entry) bool {
	return len(entry.Data) > 0 && &entry.Data[0] == &placeholderBytes[0]
}

// HardState is the Raft state that is stored beside the entries.
type HardState struct{ Term, Vote, Commit uint64 }

// slot describes one entry. It holds no pointer, so the garbage collector skips its pages.
type slot struct {
	term uint64
	// endOffset is the total data length of the entries through this one.
	endOffset uint64
	// position is valid at or below Log.syncedIndex.
	position wal.Position
}

type configurationEntry struct {
	configuration *consensuspb.Configuration
	entry         *raftpb.Entry
}

// Log implements raft.Storage without I/O. It is not safe for concurrent use.
type Log struct {
	// State is maintained by the owner.
	State HardState

	base       *consensuspb.Base
	baseOffset uint64
	lastIndex  uint64
	// syncedIndex is below base.Index while a Reset is not yet durable.
	syncedIndex uint64
	// syncedTerm is the term of the durable hard state.
	syncedTerm uint64
	pages      map[uint64]*[slotsPerPage]slot
	// cache holds the last len(cache) entries.
	cache      []*raftpb.Entry
	cacheBytes int
	// configurations holds the configuration entries above the base, in ascending order.
	configurations []configurationEntry
}

func newLog(base *consensuspb.Base) *Log {
	log := &Log{State: HardState{Term: base.Term, Commit: base.Index}}
	log.Reset(base)
	log.syncedIndex = base.Index
	return log
}

// Reset drops every entry and makes base the start of the log.
func (l *Log) Reset(base *consensuspb.Base) {
	*l = Log{State: l.State, base: base, lastIndex: base.Index, pages: map[uint64]*[slotsPerPage]slot{}}
}

func (l *Log) getSlot(index uint64) *slot { return &l.pages[index/slotsPerPage][index%slotsPerPage] }

func (l *Log) getEndOffset(index uint64) uint64 {
	if index <= l.base.Index {
		return l.baseOffset
	}
	return l.getSlot(index).endOffset
}

func (l *Log) getCached(index uint64) *raftpb.Entry {
	if index > l.lastIndex || l.lastIndex-index >= uint64(len(l.cache)) {
		return nil
	}
	return l.cache[uint64(len(l.cache))-1-(l.lastIndex-index)]
}

// Append adds entry, replacing the entries at and above its index. The index is above the base and
// at most one above the last index.
func (l *Log) Append(entry *raftpb.Entry) error {
	if err := l.appendSlot(entry); err != nil {
		return err
	}
	l.cache = append(l.cache, entry)
	l.cacheBytes += len(entry.Data) + entryOverheadBytes
	return nil
}

// appendSlot is Append without the cache. It retains entry only if that is a configuration.
func (l *Log) appendSlot(entry *raftpb.Entry) error {
	index := entry.GetIndex()
	if index <= l.lastIndex {
		l.dropSuffix(index)
	}
	if entry.GetType() == raftpb.EntryConfChange {
		_, configuration, err := DecodeConfigurationChange(entry.Data)
		if err != nil {
			return err
		}
		configuration.Index = index
		l.configurations = append(l.configurations, configurationEntry{configuration, entry})
	}
	if l.pages[index/slotsPerPage] == nil {
		l.pages[index/slotsPerPage] = new([slotsPerPage]slot)
	}
	*l.getSlot(index) = slot{term: entry.GetTerm(), endOffset: l.getEndOffset(index-1) + uint64(len(entry.Data))}
	l.lastIndex = index
	return nil
}

func (l *Log) dropSuffix(firstIndex uint64) {
	for ; l.lastIndex >= firstIndex && len(l.cache) > 0; l.lastIndex-- {
		last := len(l.cache) - 1
		l.cacheBytes -= len(l.cache[last].Data) + entryOverheadBytes
		l.cache[last], l.cache = nil, l.cache[:last]
	}
	l.lastIndex = firstIndex - 1
	l.syncedIndex = min(l.syncedIndex, l.lastIndex)
	l.configurations = slices.DeleteFunc(l.configurations, func(c configurationEntry) bool {
		return c.configuration.Index >= firstIndex
	})
}

func (l *Log) evictOldest() {
	l.cacheBytes -= len(l.cache[0].Data) + entryOverheadBytes
	l.cache[0], l.cache = nil, l.cache[1:]
}

// MarkSynced records that Files.WriteBatch has made batch durable. It ignores entries that were
// replaced meanwhile.
func (l *Log) MarkSynced(batch *Batch) {
	for _, write := range batch.Writes {
		l.syncedTerm = write.State.Term
		if write.Base == l.base {
			l.syncedIndex = l.base.Index
		}
		for i, entry := range write.Entries {
			if index := entry.GetIndex(); l.getCached(index) == entry {
				l.getSlot(index).position = write.positions[i]
				l.syncedIndex = index
			}
		}
	}
	for l.cacheBytes > maxCacheBytes && l.cache[0].GetIndex() <= l.syncedIndex {
		l.evictOldest()
	}
}

// Compact drops the entries through index, which is above the base, committed and synced. It returns
// the arguments for Files.Compact.
func (l *Log) Compact(index uint64) (*consensuspb.Base, wal.Position) {
	base, baseSlot := l.DescribeBase(index), *l.getSlot(index)
	for len(l.cache) > 0 && l.cache[0].GetIndex() <= index {
		l.evictOldest()
	}
	for page := l.base.Index / slotsPerPage; page < index/slotsPerPage; page++ {
		delete(l.pages, page)
	}
	l.configurations = slices.DeleteFunc(l.configurations, func(c configurationEntry) bool {
		return c.configuration.Index <= index
	})
	l.base, l.baseOffset = base, baseSlot.endOffset
	return base, baseSlot.position
}

// GetBaseIndex returns the index before the first entry.
func (l *Log) GetBaseIndex() uint64 { return l.base.Index }

// GetLastIndex returns the index of the last entry, or of the base.
func (l *Log) GetLastIndex() uint64 { return l.lastIndex }

// GetSyncedIndex returns the index through which the log is durable.
func (l *Log) GetSyncedIndex() uint64 { return l.syncedIndex }

// GetSyncedTerm returns the term of the durable hard state.
func (l *Log) GetSyncedTerm() uint64 { return l.syncedTerm }

// GetTerm returns the term at index, or 0 if index is below the base or above the last index.
func (l *Log) GetTerm(index uint64) uint64 {
	switch {
	case index < l.base.Index || index > l.lastIndex:
		return 0
	case index == l.base.Index:
		return l.base.Term
	}
	return l.getSlot(index).term
}

// GetBytesAbove returns the total data length of the entries above index.
func (l *Log) GetBytesAbove(index uint64) uint64 {
	return l.getEndOffset(l.lastIndex) - l.getEndOffset(min(index, l.lastIndex))
}

// GetPosition returns the disk position of the entry that placeholder stands for, and false if that
// entry is no longer in the log.
func (l *Log) GetPosition(placeholder *raftpb.Entry) (wal.Position, bool) {
	index := placeholder.GetIndex()
	if index <= l.base.Index || index > l.syncedIndex || l.GetTerm(index) != placeholder.GetTerm() {
		return wal.Position{}, false
	}
	return l.getSlot(index).position, true
}

// GetConfiguration returns the configuration as of index.
func (l *Log) GetConfiguration(index uint64) *consensuspb.Configuration {
	for _, c := range slices.Backward(l.configurations) {
		if c.configuration.Index <= index {
			return c.configuration
		}
	}
	return l.base.Configuration
}

// ListConfigurations returns the newest committed configuration and every later one.
func (l *Log) ListConfigurations() []*consensuspb.Configuration {
	configurations := []*consensuspb.Configuration{l.GetConfiguration(l.State.Commit)}
	for _, c := range l.configurations {
		if c.configuration.Index > l.State.Commit {
			configurations = append(configurations, c.configuration)
		}
	}
	return configurations
}

// DescribeBase returns the Base at index, which is between the base and the last index.
func (l *Log) DescribeBase(index uint64) *consensuspb.Base {
	return &consensuspb.Base{Index: index, Term: l.GetTerm(index), Configuration: l.GetConfiguration(index)}
}

// GetEntry returns the entry at index, or a placeholder. The index is above the base and at most the
// last index.
func (l *Log) GetEntry(index uint64) *raftpb.Entry {
	if entry := l.getCached(index); entry != nil {
		return entry
	}
	for _, c := range l.configurations {
		if c.configuration.Index == index {
			return c.entry
		}
	}
	length := l.getEndOffset(index) - l.getEndOffset(index-1)
	return &raftpb.Entry{Index: new(index), Term: new(l.getSlot(index).term), Data: placeholderBytes[:length:length]}
}

// InitialState implements raft.Storage. The configuration is the one as of the commit index.
func (l *Log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := l.State
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit},
		newConfState(l.GetConfiguration(state.Commit)), nil
}

// Entries implements raft.Storage. It returns placeholders for uncached entries.
func (l *Log) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	if high > l.lastIndex+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	for index, startOffset := low, l.getEndOffset(low-1); index < high; index++ {
		if index > low && l.getEndOffset(index)-startOffset+(index-low+1)*entryOverheadBytes > maxBytes {
			break
		}
		entries = append(entries, l.GetEntry(index))
	}
	return entries, nil
}

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	if index < l.base.Index {
		return 0, raft.ErrCompacted
	}
	if index > l.lastIndex {
		return 0, raft.ErrUnavailable
	}
	return l.GetTerm(index), nil
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.lastIndex, nil }

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }

// Snapshot implements raft.Storage. The snapshot has metadata only.
func (l *Log) Snapshot() (*raftpb.Snapshot, error) { return NewSnapshot(l.base), nil }

// NewSnapshot returns the Raft snapshot metadata for base.
func NewSnapshot(base *consensuspb.Base) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(base.Index), Term: new(base.Term), ConfState: newConfState(base.Configuration),
	}}
}

func newConfState(configuration *consensuspb.Configuration) *raftpb.ConfState {
	return &raftpb.ConfState{
		Voters: slices.Clone(configuration.Voters), Learners: slices.Clone(configuration.Learners), AutoLeave: new(false),
	}
}
