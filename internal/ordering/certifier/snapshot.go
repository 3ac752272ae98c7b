package certifier

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

// A snapshot is a header, the encoded checkpoint, and the outcome runs that it names.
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

// OpenSnapshot returns the checkpoint index and a stream of the durable checkpoint. Later
// checkpoints do not affect the stream.
func (m *Machine) OpenSnapshot() (uint64, io.ReadCloser, error) {
	m.checkpointer.mutex.Lock()
	index, checkpoint := m.checkpointer.index.Load(), m.checkpointer.latest
	runs, err := m.outcomes.OpenRuns(checkpoint.OutcomeRuns)
	m.checkpointer.mutex.Unlock()
	if err != nil {
		return 0, nil, m.reportCorruption(err)
	}
	payload := marshalMessage(checkpoint)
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
	hasStartedCommit := false
	err = m.outcomes.Restore(reader, checkpoint.OutcomeRuns, getOutcomeFloors(checkpoint), func(runs []*certifierpb.OutcomeRun) error {
		hasStartedCommit = true
		return m.checkpointer.commit(index, checkpoint, runs)
	})
	if err != nil {
		err = fmt.Errorf("restore certifier snapshot at index %d: %w", index, err)
		if hasStartedCommit {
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
