package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/storage/durable"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

const (
	defaultSegmentBytes = 32 << 20
	repairBatchBytes    = 4 << 20
)

// ErrUnrepairable reports a damaged log that no other voter can repair.
var ErrUnrepairable = errors.New("the Raft log is damaged and the node knows no other voter to repair it from; " +
	"restore the data directory from a backup")

// Options configure Open.
type Options struct {
	FS        vfs.FS
	Directory string
	// SegmentBytes is the target size of a segment; 0 selects the default.
	SegmentBytes int
	NodeID       uint64
	// InitialVoters is the configuration at index 1 and term 1, where a new log starts.
	InitialVoters []uint64
	// KnownVoters are voters known from outside the log. They matter only if the log is damaged.
	KnownVoters []uint64
	// CheckpointIndex is the state machine's. A log that starts above it counts as damaged.
	CheckpointIndex uint64
	// Patches repair the Store.Holes of an earlier Open.
	Patches Patches
	// IsLogExpected states that an earlier Open has created the log, so that a missing one counts as damaged.
	IsLogExpected bool
}

// Store is an opened log.
type Store struct {
	Log   *Log
	Files *Files
	// Damage describes the damage that this Open found, or is nil. Log then holds the intact prefix.
	Damage error
	// RepairedDamage describes the damage that this Open repaired from local copies, or is nil.
	RepairedDamage error
	// Holes are the parts of Damage that a patch can repair.
	Holes []Hole
	// IsCheckpointMissing reports that the stored base is above Options.CheckpointIndex, and has no patch.
	IsCheckpointMissing bool
	// RepairPeers is not empty from the detection of damage until Files.MarkRepaired.
	RepairPeers []uint64
	// Commit is what the checkpoint and the intact records, also those after Damage, show as committed.
	Commit *consensuspb.Position
}

// replayer rebuilds a Log from its records.
type replayer struct {
	holeTracker
	storedTail
	log      *Log
	metadata *consensuspb.LogMetadata
	// damage is the first damage found. Later records contribute only their term and their voters.
	damage error
	// isCheckpointMissing is Store.IsCheckpointMissing.
	isCheckpointMissing bool
	// repairedDamage is Store.RepairedDamage.
	repairedDamage error
	// lastPosition is that of the last entry in any intact record, or nil if damage may hide a later one.
	lastPosition *consensuspb.Position
	// lastRecord locates the last intact record with an entry, or else the start of the log.
	lastRecord wal.Position
	// termStarts has the first entry of each run of intact records with one term.
	termStarts []*consensuspb.Position
	// newestVoters are the voters of the last configuration in any intact record.
	newestVoters []uint64
	// isMetadataCurrent is false if the metadata file is missing or has an older format version.
	isMetadataCurrent bool
	// isMetadataIntact is false if the metadata file is missing or damaged.
	isMetadataIntact bool
	// hasReplacedHeader is set if a segment was replayed through the copy of its header.
	hasReplacedHeader bool
	// unusedCopySegment is 0, or the start of a copy from copyLog to which the metadata never switched.
	unusedCopySegment uint64
}

// Open opens or creates the log in options.Directory. It reduces a damaged log to its intact prefix,
// or fails with ErrUnrepairable if the node is the only voter.
func Open(options Options) (*Store, error) {
	if options.SegmentBytes == 0 {
		// With one size, all voters would wait for the syncs of a rotation at the same entry.
		options.SegmentBytes = defaultSegmentBytes - topology.GetNodePhase(options.NodeID, defaultSegmentBytes/16)
	}
	files := &Files{
		fs: options.FS, metadataPath: options.FS.PathJoin(options.Directory, "metadata"), metadataLock: make(chan struct{}, 1),
		tail: tailFiles{fs: options.FS, logDirectory: options.Directory},
	}
	r, isNew, err := newReplayer(options, files.metadataPath)
	if err != nil {
		return nil, err
	}
	if r.storedTail, err = files.tail.readMarkers(); err != nil {
		return nil, err
	}
	files.metadata = r.metadata
	files.repairBound.Store(r.metadata.RepairBound)
	files.wal, err = wal.Open(wal.Options{
		FS: options.FS, Directory: options.FS.PathJoin(options.Directory, "log"), SegmentBytes: options.SegmentBytes,
		Recycle: true, ReplayFrom: r.metadata.StartSegment, OnDamage: r.noteSegmentDamage, Salvage: true, OnSkippedRecord: r.noteSkippedRecord,
		IsSoleCopy: files.isSoleCopy.Load, HeaderCopyPath: options.FS.PathJoin(options.Directory, "headers"), OnHeaderReplaced: r.noteReplacedHeader,
		DeferHeaders: true, NeedsHeader: files.endsWithState.Load,
	}, func(position wal.Position, payload []byte) error {
		if isNew {
			r.noteDamage(fmt.Errorf("%s is missing", files.metadataPath))
		}
		return r.replayRecord(position, payload)
	})
	if err != nil {
		return nil, err
	}
	if err = r.finishOpen(options, files); err == nil {
		err = r.updateTailMarker(files)
	}
	if err != nil {
		return nil, errors.Join(err, files.Close())
	}
	r.log.syncedTerm = r.log.State.Term
	files.observeConfiguration(r.log.GetConfiguration(r.log.lastIndex))
	return &Store{
		Log: r.log, Files: files, Damage: r.damage, RepairedDamage: r.repairedDamage, Holes: r.holes, IsCheckpointMissing: r.isCheckpointMissing,
		RepairPeers: files.metadata.RepairPeers, Commit: r.findCommitPosition(options.CheckpointIndex),
	}, nil
}

func newReplayer(options Options, metadataPath string) (r *replayer, isNew bool, err error) {
	if err := durable.MakeDirectory(options.FS, options.Directory); err != nil {
		return nil, false, err
	}
	initial := &consensuspb.Configuration{Index: 1, Voters: slices.Sorted(slices.Values(options.InitialVoters))}
	r = &replayer{
		metadata:     &consensuspb.LogMetadata{Base: &consensuspb.Base{Index: 1, Term: 1, Configuration: initial}},
		newestVoters: initial.Voters,
		holeTracker:  holeTracker{patches: options.Patches, patchedData: map[uint64][]byte{}},
	}
	encoded, version, err := r.readMetadata(options.FS, metadataPath)
	r.isMetadataCurrent = version == metadataFormatVersion
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if isNew = true; options.IsLogExpected {
			r.noteDamage(fmt.Errorf("%s is missing", metadataPath))
		}
	case errors.Is(err, durable.ErrCorrupt):
		r.noteDamage(err)
	case err != nil:
		return nil, false, err
	default:
		stored := &consensuspb.LogMetadata{}
		if err := stored.UnmarshalVT(encoded); err != nil || stored.GetBase().GetConfiguration() == nil {
			return nil, false, fmt.Errorf("%s has a valid checksum but is malformed", metadataPath)
		}
		r.newestVoters, r.lastPosition = stored.Base.Configuration.Voters, &consensuspb.Position{Term: stored.Base.Term, Index: stored.Base.Index}
		stored.Base = r.chooseBase(stored.Base, options.CheckpointIndex)
		r.metadata, r.isMetadataIntact = stored, true
	}
	r.log, r.lastRecord = newLog(r.metadata.Base), wal.Position{Segment: r.metadata.StartSegment, Offset: r.metadata.StartOffset}
	r.mergeVote(HardState{Term: r.metadata.Term, Vote: r.metadata.Vote})
	return r, isNew, nil
}

func (r *replayer) noteDamage(err error) {
	if r.damage == nil && r.unusedCopySegment == 0 {
		r.damage = err
	}
}

// noteReplacedHeader requires a tail marker, since nothing else shows whether the segment has all of its records.
func (r *replayer) noteReplacedHeader(err error) {
	if r.tailMarker == nil {
		r.noteDamage(err)
		r.lastPosition = nil
		return
	}
	r.repairedDamage, r.hasReplacedHeader = errors.Join(r.repairedDamage, err), true
}

func (r *replayer) mergeVote(state HardState) {
	if current := &r.log.State; state.Term > current.Term || state.Term == current.Term && state.Vote != 0 {
		current.Term, current.Vote = state.Term, state.Vote
	}
}

func (r *replayer) replayRecord(position wal.Position, payload []byte) error {
	decoded, err := decodeRecord(payload)
	if err != nil {
		return fmt.Errorf("record in segment %d at offset %d: %w", position.Segment, position.Offset, err)
	}
	r.mergeVote(decoded.state)
	if decoded.kind == kindCopyStart && r.isMetadataIntact && position.Segment > r.metadata.StartSegment {
		r.unusedCopySegment = cmp.Or(r.unusedCopySegment, position.Segment)
	}
	isCompacted := position.Segment == r.metadata.StartSegment && position.Offset <= r.metadata.StartOffset
	if isCompacted || decoded.kind == kindCopyStart || r.unusedCopySegment != 0 {
		return nil
	}
	entry := &raftpb.Entry{Index: &decoded.index, Term: &decoded.term, Data: decoded.data}
	if decoded.kind == kindConfiguration {
		entry.Type, entry.Data = raftpb.EntryConfChange.Enum(), slices.Clone(decoded.data)
		_, configuration, err := DecodeConfigurationChange(entry.Data)
		if err != nil {
			return err
		}
		r.newestVoters = configuration.Voters
	}
	if r.noteMissingRecords(decoded); decoded.hasEntry() {
		r.lastPosition, r.lastRecord = &consensuspb.Position{Term: decoded.term, Index: decoded.index}, position
		if count := len(r.termStarts); count == 0 || r.termStarts[count-1].Term != decoded.term {
			r.termStarts = append(r.termStarts, r.lastPosition)
		}
	}
	if r.commitIndex = max(r.commitIndex, decoded.state.Commit); r.firstIndex != 0 && decoded.kind != kindState {
		if err := r.closeHole(decoded); err != nil {
			return err
		}
	}
	if r.isInterrupted() {
		return nil
	}
	log := r.log
	if r.isRebased && decoded.hasEntry() && max(decoded.index, log.State.Commit) <= log.base.Index {
		log.dropSuffix(log.base.Index + 1)
		return nil
	}
	if decoded.kind != kindState && (decoded.index <= log.State.Commit || decoded.index > log.lastIndex+1) {
		r.noteDamage(fmt.Errorf("entry %d follows last index %d and commit index %d", decoded.index, log.lastIndex, log.State.Commit))
	}
	if r.damage != nil {
		return nil
	}
	if decoded.kind != kindState {
		if err := log.appendSlot(entry); err != nil {
			return err
		}
		log.getSlot(decoded.index).position, log.syncedIndex = position, decoded.index
		delete(r.patchedData, decoded.index)
	}
	log.State.Commit = max(log.State.Commit, decoded.state.Commit)
	return nil
}

func (r *replayer) finishOpen(options Options, files *Files) error {
	if err := r.removeUnusedCopy(files); err != nil {
		return err
	}
	if base := r.log.base; r.isRebased && r.commitIndex < base.Index {
		r.noteDamage(fmt.Errorf("no record shows index %d of the patched base as committed", base.Index))
		r.log.dropSuffix(base.Index + 1)
	}
	if err := r.applyTailMarker(files); err != nil {
		return err
	}
	if r.isInterrupted() {
		r.damage = errors.Join(r.damage, r.recordDamage)
	}
	// A sole voter syncs each entry before it commits it, so its checkpoint is never ahead of its log.
	isSoleVoter := slices.Equal(r.newestVoters, []uint64{options.NodeID}) && len(r.metadata.RepairPeers) == 0 &&
		slices.Equal(r.log.GetConfiguration(r.log.State.Commit).Voters, r.newestVoters)
	if isSoleVoter && options.CheckpointIndex > r.log.lastIndex {
		r.noteDamage(fmt.Errorf("the log ends at index %d, but the checkpoint is at index %d", r.log.lastIndex, options.CheckpointIndex))
	}
	r.noteMarkerDamage(isSoleVoter)
	if r.damage == nil && (r.recordDamage != nil || r.hasReplacedHeader || r.isRebased) {
		// Every damaged record is patched or compacted.
		if err := copyLog(r.log, files, r.patchedData); err != nil {
			return err
		}
		return files.updateMetadata(func(*consensuspb.LogMetadata) {})
	}
	if r.damage == nil {
		if !r.isMetadataCurrent {
			if err := files.writeMetadata(); err != nil {
				return err
			}
		}
		return files.wal.RemoveSegmentsBefore(r.metadata.StartSegment)
	}
	peers := slices.Concat(r.newestVoters, options.KnownVoters, r.metadata.RepairPeers)
	peers = slices.DeleteFunc(peers, func(id uint64) bool { return id == options.NodeID })
	if len(peers) == 0 {
		return fmt.Errorf("open %s: %w: %w", options.Directory, ErrUnrepairable, r.damage)
	}
	slices.Sort(peers)
	r.metadata.RepairBound = r.computeRepairBound()
	files.repairBound.Store(r.metadata.RepairBound)
	r.metadata.RepairPeers = slices.Compact(peers)
	files.retainedDamage.Store(&r.damage)
	return copyLog(r.log, files, r.patchedData)
}

// removeUnusedCopy removes the segment with kindCopyStart last, so that no part of the copy looks like the log.
func (r *replayer) removeUnusedCopy(files *Files) error {
	segments := files.wal.ListSegments()
	for _, segment := range slices.Backward(segments[:len(segments)-1]) {
		if r.unusedCopySegment == 0 || segment.Number < r.unusedCopySegment {
			break
		}
		if err := files.wal.RemoveSegment(segment.Number); err != nil {
			return err
		}
	}
	r.unusedCopySegment = 0
	return nil
}

// copyLog copies the entries of log to the segments from the active one, which is empty. The next write of
// the metadata switches to them. Until then, Open ignores the copy.
func copyLog(log *Log, files *Files, patchedData map[uint64][]byte) error {
	start, err := files.wal.Append(appendRecordHeader(nil, record{kind: kindCopyStart, state: log.State}))
	if err != nil {
		return err
	}
	for index := log.base.Index + 1; index <= log.lastIndex; {
		entries, err := log.Entries(index, log.lastIndex+1, repairBatchBytes)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if data, isPatched := patchedData[entry.GetIndex()]; isPatched {
				entry.Data = data
			} else if entry.Data, err = files.ReadData(log.getSlot(entry.GetIndex()).position); err != nil {
				return err
			}
		}
		writes := []Write{{Entries: entries, State: log.State}}
		if err := files.appendWrites(writes); err != nil {
			return err
		}
		for _, position := range writes[0].positions {
			log.getSlot(index).position = position
			index++
		}
	}
	metadata := files.metadata
	metadata.StartSegment, metadata.StartOffset, metadata.Term, metadata.Vote = start.Segment, 0, log.State.Term, log.State.Vote
	return files.wal.Sync()
}
