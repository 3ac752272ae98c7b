package consensus_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/storage/durable"
)

const checkpointPath = "/checkpoint"

// machineState is the list of applied values. A value is a proposal's data up to the first zero byte.
type machineState struct {
	Index  uint64
	Values []string
}

// listMachine is a StateMachine that appends each value to a list and returns the list's length.
type listMachine struct {
	fs vfs.FS
	// onApply sees each value with its ordinal in the list.
	onApply func(ordinal int, value string)
	// snapshotPadding is the number of bytes added to each snapshot.
	snapshotPadding int

	mutex             sync.Mutex
	state, checkpoint machineState
	afterRestore      func()
}

func openListMachine(fileSystem vfs.FS) (*listMachine, error) {
	m := &listMachine{fs: fileSystem, checkpoint: machineState{Index: 1}}
	encoded, err := durable.ReadFile(fileSystem, checkpointPath, 1)
	if err == nil {
		err = json.Unmarshal(encoded, &m.checkpoint)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	m.state = machineState{m.checkpoint.Index, slices.Clone(m.checkpoint.Values)}
	return m, err
}

func (m *listMachine) Prepare(uint64, []byte) {}

func (m *listMachine) SetEntryTerm(uint64) {}

func (m *listMachine) Apply(index uint64, data []byte) (any, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if index <= m.state.Index {
		return nil, fmt.Errorf("index %d is applied after index %d", index, m.state.Index)
	}
	value, _, _ := bytes.Cut(data, []byte{0})
	m.onApply(len(m.state.Values), string(value))
	m.state = machineState{index, append(m.state.Values, string(value))}
	return len(m.state.Values), nil
}

func (m *listMachine) getState() machineState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return machineState{m.state.Index, slices.Clone(m.state.Values)}
}

func (m *listMachine) GetCheckpointIndex() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.checkpoint.Index
}

// storeCheckpoint makes state the checkpoint, unless a later one exists.
func (m *listMachine) storeCheckpoint(state machineState) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if state.Index <= m.checkpoint.Index {
		return nil
	}
	encoded, err := json.Marshal(state)
	if err != nil {
		return err
	}
	m.checkpoint = state
	return durable.WriteFile(m.fs, checkpointPath, 1, encoded)
}

func (*listMachine) SummarizeState() []byte { return nil }

func (m *listMachine) OpenSnapshot([]byte) (uint64, io.ReadCloser, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	encoded, err := json.Marshal(m.checkpoint)
	encoded = append(bytes.Repeat([]byte{' '}, m.snapshotPadding), encoded...)
	return m.checkpoint.Index, io.NopCloser(bytes.NewReader(encoded)), err
}

func (m *listMachine) RestoreSnapshot(index uint64, reader io.Reader) error {
	encoded, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	var state machineState
	if err := json.Unmarshal(encoded, &state); err != nil {
		return err
	}
	if state.Index != index {
		return fmt.Errorf("the snapshot has index %d, expected %d", state.Index, index)
	}
	if err := m.storeCheckpoint(state); err != nil {
		return err
	}
	m.mutex.Lock()
	m.state = machineState{index, slices.Clone(state.Values)}
	afterRestore := m.afterRestore
	m.mutex.Unlock()
	if afterRestore != nil {
		afterRestore()
	}
	return nil
}

func (m *listMachine) copyState() machineState {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return machineState{m.state.Index, slices.Clone(m.state.Values)}
}
