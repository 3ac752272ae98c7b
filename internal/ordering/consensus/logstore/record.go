package logstore

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
)

// A record is a kind byte and the varints term, vote and commit index. If it has an entry,
// the varints entry index and entry term follow, and then the entry's data. The format version of
// the metadata file covers this format too.
const (
	kindState byte = 1 + iota
	kindProposal
	kindConfiguration
	// kindCopyStart precedes the copy of the intact prefix of a damaged log, at the start of a segment.
	kindCopyStart
)

type record struct {
	kind        byte
	state       HardState
	index, term uint64
	data        []byte
}

func (r record) hasEntry() bool { return r.kind != kindState && r.kind != kindCopyStart }

func appendRecordHeader(buffer []byte, r record) []byte {
	buffer = append(buffer, r.kind)
	buffer = binary.AppendUvarint(buffer, r.state.Term)
	buffer = binary.AppendUvarint(buffer, r.state.Vote)
	buffer = binary.AppendUvarint(buffer, r.state.Commit)
	if !r.hasEntry() {
		return buffer
	}
	return binary.AppendUvarint(binary.AppendUvarint(buffer, r.index), r.term)
}

func newEntryRecord(entry *raftpb.Entry, state HardState) record {
	r := record{kind: kindProposal, state: state, index: entry.GetIndex(), term: entry.GetTerm(), data: entry.Data}
	r.state.Commit = min(state.Commit, r.index)
	if entry.GetType() == raftpb.EntryConfChange {
		r.kind = kindConfiguration
	}
	return r
}

// decodeRecord returns a record whose data aliases payload.
func decodeRecord(payload []byte) (record, error) {
	reader := codec.NewReader(payload)
	r := record{kind: reader.ReadUint8()}
	r.state = HardState{Term: reader.ReadUvarint(), Vote: reader.ReadUvarint(), Commit: reader.ReadUvarint()}
	if !r.hasEntry() {
		return r, reader.Finish()
	}
	r.index, r.term, r.data = reader.ReadUvarint(), reader.ReadUvarint(), reader.GetRemaining()
	if r.kind != kindProposal && r.kind != kindConfiguration || len(r.data) > MaxEntryBytes {
		reader.Fail()
	}
	return r, reader.Err()
}

// NewConfigurationChange returns a change that also carries the configuration that results from it,
// so that the configuration at any index is known without replaying earlier changes.
func NewConfigurationChange(
	changeType raftpb.ConfChangeType, nodeID uint64, result *consensuspb.Configuration,
) (*raftpb.ConfChange, error) {
	encoded, err := result.MarshalVT()
	return &raftpb.ConfChange{Type: &changeType, NodeId: &nodeID, Context: encoded}, err
}

// DecodeConfigurationChange parses the data of a configuration entry.
func DecodeConfigurationChange(data []byte) (*raftpb.ConfChange, *consensuspb.Configuration, error) {
	change, configuration := &raftpb.ConfChange{}, &consensuspb.Configuration{}
	err := proto.Unmarshal(data, change)
	if err == nil {
		err = configuration.UnmarshalVT(change.Context)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("decode configuration entry: %w", err)
	}
	return change, configuration, nil
}
