package logstore

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// Write is one change to the stored log.
type Write struct {
	// Base, unless it is nil, replaces the whole log before Entries are appended.
	Base    *consensuspb.Base
	Entries []*raftpb.Entry
	// State is the hard state after the write.
	State     HardState
	positions []wal.Position
}

// Batch is a sequence of writes that share one sync.
type Batch struct{ Writes []Write }

// Files is the disk side of the log. WriteBatch has one caller at a time; the other methods may run
// concurrently with it.
type Files struct {
	fs           vfs.FS
	metadataPath string
	wal          *wal.Log
	// metadataLock guards metadata. It is a channel because it is held across I/O.
	metadataLock chan struct{}
	metadata     *consensuspb.LogMetadata
	headers      []byte
	tail         tailFiles
	// pendingMarker replaces an unreadable marker once the metadata file records that damage. It is nil without retainedDamage.
	pendingMarker *consensuspb.TailMarker
	// isSoleCopy is set if the node may commit an entry by itself.
	isSoleCopy atomic.Bool
	// endsWithState is set if the last record has no entry. No tail marker proves its sync, so the segment's header must.
	endsWithState atomic.Bool
	// retainedDamage is set while metadata names the copy of a damaged log, and the metadata file does not.
	retainedDamage atomic.Pointer[error]
	// repairBound is newer than that of metadata while isRepairBoundPending.
	repairBound          atomic.Pointer[consensuspb.Position]
	isRepairBoundPending atomic.Bool
	// isRetirementPending is set between RetireFiles and the next WriteBatch.
	isRetirementPending atomic.Bool
}

// RetireFiles makes the next WriteBatch start a segment. The earlier entries then leave the disk with their compaction.
// areRemoved reports whether that has happened. Its calls must not overlap.
func (f *Files) RetireFiles() (areRemoved func() bool) {
	f.isRetirementPending.Store(true)
	var areSegmentsRemoved func() bool
	return func() bool {
		if areSegmentsRemoved == nil && !f.isRetirementPending.Load() {
			areSegmentsRemoved = f.wal.TrackRetiredFiles()
		}
		return areSegmentsRemoved != nil && areSegmentsRemoved()
	}
}

// WriteBatch makes the writes of batch durable.
func (f *Files) WriteBatch(batch *Batch) error {
	if f.isRepairBoundPending.Swap(false) || f.GetRetainedDamage() != nil {
		if err := f.updateMetadata(func(*consensuspb.LogMetadata) {}); err != nil {
			return err
		}
	}
	if f.isRetirementPending.Load() {
		if err := f.wal.RetireFiles(); err != nil {
			return err
		}
		// The next markers replace their files, whose later sectors may have copies of earlier entries.
		clear(f.tail.capacityBytes[:])
		f.isRetirementPending.Store(false)
	}
	writes := batch.Writes
	for i := len(writes) - 1; i >= 0; i-- {
		if writes[i].Base != nil {
			writes = writes[i:]
			if err := f.reset(writes[0].Base, writes[0].State); err != nil {
				return err
			}
			break
		}
	}
	if err := f.appendWrites(writes); err != nil {
		return err
	}
	return f.syncWrites(writes)
}

func (f *Files) appendWrites(writes []Write) error {
	var records [][][]byte
	f.headers = f.headers[:0]
	addRecord := func(r record) {
		start := len(f.headers)
		f.headers = appendRecordHeader(f.headers, r)
		records = append(records, [][]byte{f.headers[start:], r.data})
	}
	for _, write := range writes {
		for _, entry := range write.Entries {
			addRecord(newEntryRecord(entry, write.State))
			if entry.GetType() == raftpb.EntryConfChange {
				_, configuration, err := DecodeConfigurationChange(entry.Data)
				if err != nil {
					return err
				}
				f.observeConfiguration(configuration)
			}
		}
	}
	if last := writes[len(writes)-1]; len(last.Entries) == 0 {
		addRecord(record{kind: kindState, state: last.State})
	}
	positions, err := f.wal.AppendRecords(records)
	if err != nil {
		return err
	}
	for i := range writes {
		entryCount := len(writes[i].Entries)
		writes[i].positions, positions = positions[:entryCount], positions[entryCount:]
	}
	return nil
}

// observeConfiguration takes the newest configuration. With two voters, its predecessor may still be in effect.
func (f *Files) observeConfiguration(configuration *consensuspb.Configuration) {
	f.isSoleCopy.Store(len(configuration.GetVoters()) <= 2)
}

// reset atomically replaces the stored log with an empty one at base.
func (f *Files) reset(base *consensuspb.Base, state HardState) error {
	f.observeConfiguration(base.Configuration)
	segment, err := f.wal.Rotate()
	if err != nil {
		return err
	}
	return f.Compact(base, wal.Position{Segment: segment}, state)
}

// Compact stores base, and removes the segments before position, which is that of the base's record.
// It does nothing if a later base is stored already.
func (f *Files) Compact(base *consensuspb.Base, position wal.Position, state HardState) error {
	return f.updateMetadata(func(metadata *consensuspb.LogMetadata) {
		if base.Index >= metadata.Base.Index {
			metadata.Base, metadata.StartSegment, metadata.StartOffset = base, position.Segment, position.Offset
			metadata.Term, metadata.Vote = state.Term, state.Vote
		}
	})
}

// GetRetainedDamage returns Store.Damage until the first change of the files.
func (f *Files) GetRetainedDamage() error {
	if damage := f.retainedDamage.Load(); damage != nil {
		return *damage
	}
	return nil
}

// MarkRepaired records that the log again holds everything that damage removed from it.
func (f *Files) MarkRepaired() error {
	return f.updateMetadata(func(metadata *consensuspb.LogMetadata) { metadata.RepairPeers = nil })
}

func (f *Files) updateMetadata(update func(*consensuspb.LogMetadata)) error {
	f.metadataLock <- struct{}{}
	defer func() { <-f.metadataLock }()
	update(f.metadata)
	if f.metadata.RepairBound = nil; len(f.metadata.RepairPeers) > 0 {
		f.metadata.RepairBound = f.GetRepairBound()
	}
	if err := f.writeMetadata(); err != nil {
		return err
	}
	if f.pendingMarker != nil {
		if err := f.tail.writeBothFiles(f.pendingMarker); err != nil {
			return err
		}
		f.pendingMarker = nil
	}
	f.retainedDamage.Store(nil)
	return f.wal.RemoveSegmentsBefore(f.metadata.StartSegment)
}

// ReadData returns the data of the entry at position. The error wraps wal.ErrSegmentRemoved if the
// entry was compacted meanwhile.
func (f *Files) ReadData(position wal.Position) ([]byte, error) {
	payload, err := f.wal.Read(position)
	if err != nil {
		return nil, err
	}
	r, err := decodeRecord(payload)
	if err != nil {
		return nil, fmt.Errorf("record in segment %d at offset %d: %w", position.Segment, position.Offset, err)
	}
	return r.data, nil
}

// Close closes the files.
func (f *Files) Close() error { return errors.Join(f.wal.Close(), f.tail.closeFiles()) }
