package certifier

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/outcomestore"
)

// A snapshot is a header, the encoded checkpoint, and the decisions of the outcome runs that it names.
type snapshotHeader struct {
	FormatVersion   uint32
	CheckpointBytes uint64
	Checksum        uint32
}

// snapshotReader fails its machine when it finds a damaged run.
type snapshotReader struct {
	io.Closer
	source  io.Reader
	machine *Machine
}

func (r *snapshotReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	return count, r.machine.reportCorruption(err)
}

// SummarizeState returns the argument with which another voter's OpenSnapshot omits the decisions that this one has stored.
func (m *Machine) SummarizeState() []byte {
	m.checkpointer.mutex.Lock()
	defer m.checkpointer.mutex.Unlock()
	return marshalMessage(m.describeDecisions(m.checkpointer.latest))
}

func (m *Machine) describeDecisions(checkpoint *certifierpb.Checkpoint) *certifierpb.StoredDecisions {
	stored := &certifierpb.StoredDecisions{DecidedIndex: checkpoint.DecidedIndex, DecidedVersion: checkpoint.DecidedVersion}
	for _, gap := range m.GetMap().VersionGaps {
		stored.GapIds = append(stored.GapIds, gap.Id)
	}
	return stored
}

// chooseFirstSentVersion returns the version below which receiver has every decision of sender, or 0. An abort takes no version,
// so the receiver may lack decisions of its own last version. A receiver that is ahead may have dropped some that sender
// still replays, and one that has missed a version gap may have those of another history.
func chooseFirstSentVersion(sender, receiver *certifierpb.StoredDecisions) uint64 {
	if receiver.DecidedIndex > sender.DecidedIndex || !slices.Equal(receiver.GapIds, sender.GapIds) {
		return 0
	}
	return receiver.DecidedVersion
}

// OpenSnapshot returns the checkpoint index and a stream of the durable checkpoint. Later checkpoints do not affect
// the stream. summary is the receiver's result of SummarizeState, or nil for all decisions.
func (m *Machine) OpenSnapshot(summary []byte) (uint64, io.ReadCloser, error) {
	receiver := &certifierpb.StoredDecisions{}
	if err := receiver.UnmarshalVT(summary); err != nil {
		return 0, nil, fmt.Errorf("decode the receiver's summary of %d bytes: %w", len(summary), err)
	}
	m.checkpointer.mutex.Lock()
	index, checkpoint := m.checkpointer.index.Load(), m.checkpointer.latest
	firstVersion := chooseFirstSentVersion(m.describeDecisions(checkpoint), receiver)
	runs, err := m.outcomes.OpenRuns(checkpoint.OutcomeRuns, firstVersion)
	m.checkpointer.mutex.Unlock()
	if err != nil {
		return 0, nil, m.reportCorruption(err)
	}
	payload := append(marshalMessage(checkpoint), marshalMessage(&certifierpb.Checkpoint{FirstSentVersion: firstVersion})...)
	header := binary.LittleEndian.AppendUint32(nil, checkpointFormatVersion)
	header = binary.LittleEndian.AppendUint64(header, uint64(len(payload)))
	header = binary.LittleEndian.AppendUint32(header, codec.ComputeChecksum(payload))
	source := io.MultiReader(bytes.NewReader(header), bytes.NewReader(payload), runs)
	return index, &snapshotReader{Closer: runs, source: source, machine: m}, nil
}

// RestoreSnapshot replaces all state with a stream from OpenSnapshot, atomically and durably. If
// the stream is incomplete or damaged, the machine keeps its state and stays usable.
func (m *Machine) RestoreSnapshot(index uint64, reader io.Reader) error {
	m.checkpointer.waitUntilIdle()
	if failure := m.failure.Load(); failure != nil {
		return *failure
	}
	checkpoint, message, err := readSnapshotCheckpoint(reader)
	if err != nil {
		return fmt.Errorf("restore certifier snapshot at index %d: %w", index, err)
	}
	if message.Watermarks.LogIndex != index {
		return fmt.Errorf("certifier snapshot is at index %d, expected %d", message.Watermarks.LogIndex, index)
	}
	firstVersion, own := checkpoint.FirstSentVersion, m.checkpointer.latest
	if checkpoint.FirstSentVersion = 0; firstVersion != 0 && (firstVersion > own.DecidedVersion || own.DecidedIndex > checkpoint.DecidedIndex) {
		return fmt.Errorf("certifier snapshot has the decisions from version %d through index %d, but the stored ones end at version %d and index %d",
			firstVersion, checkpoint.DecidedIndex, own.DecidedVersion, own.DecidedIndex)
	}
	hasStartedCommit := false
	err = m.outcomes.Restore(reader, checkpoint.OutcomeRuns, firstVersion, getOutcomeFloors(checkpoint), func(runs []*certifierpb.OutcomeRun) error {
		hasStartedCommit = true
		return m.checkpointer.commit(index, checkpoint, runs)
	})
	if err != nil {
		err = fmt.Errorf("restore certifier snapshot at index %d: %w", index, err)
		if hasStartedCommit || errors.Is(err, outcomestore.ErrOwnRun) && errors.Is(err, ErrCorrupt) {
			m.fail(err)
		}
		return err
	}
	m.resetState(checkpoint, message)
	return nil
}

func readSnapshotCheckpoint(reader io.Reader) (*certifierpb.Checkpoint, *certifierpb.State, error) {
	var header snapshotHeader
	if err := binary.Read(reader, binary.LittleEndian, &header); err != nil {
		return nil, nil, fmt.Errorf("read header: %w", err)
	}
	if header.FormatVersion < oldestCheckpointFormatVersion || header.FormatVersion > checkpointFormatVersion {
		return nil, nil, fmt.Errorf("snapshot has format version %d, expected %d", header.FormatVersion, checkpointFormatVersion)
	}
	payload, err := io.ReadAll(io.LimitReader(reader, int64(header.CheckpointBytes)))
	if err != nil {
		return nil, nil, fmt.Errorf("read checkpoint: %w", err)
	}
	if uint64(len(payload)) != header.CheckpointBytes || codec.ComputeChecksum(payload) != header.Checksum {
		return nil, nil, fmt.Errorf("checkpoint has %d of %d bytes or a wrong checksum: %w", len(payload), header.CheckpointBytes, ErrCorrupt)
	}
	return decodeCheckpoint(payload)
}
