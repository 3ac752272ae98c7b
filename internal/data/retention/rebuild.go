package retention

import (
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

// KeyRebuild derives the rows that a restore imports for one key. It takes the key's value in a snapshot and its version,
// if any, then the snapshot's rows and then the writes of the log.
type KeyRebuild struct {
	// Table has the snapshot's horizons, and has applied the log. Nothing else uses it meanwhile.
	Table *Table
	// EndTimeMs is the time of the restored state.
	EndTimeMs uint64
	Key       string
	// Current is the value after the last write so far.
	Current object.Entry
}

// AddRow returns nil if the row has expired.
func (k *KeyRebuild) AddRow(version keyspace.Version, value []byte) (*retentionpb.ArchivedRow, error) {
	decoded, err := decodeRow(object.Entry{Key: k.Key, Version: version, Descriptor: value})
	if k.Current.Version = version; err != nil || k.Table.expireRow(k.Key, &decoded, k.EndTimeMs+1) {
		return nil, err
	}
	k.Table.markErasures(k.Key, &decoded)
	return decoded.archiveRow(k.Key), nil
}

// AddWrite takes a commit with only the key's mutation, and returns nil if that has no retained row.
func (k *KeyRebuild) AddWrite(commit *object.Commit) (*retentionpb.ArchivedRow, error) {
	value := k.Table.NewRowEncoder().AppendRow(nil, commit, commit.Mutations[0], k.Current)
	if k.Current = (object.Entry{Version: commit.Version, Descriptor: commit.Mutations[0].Descriptor}); len(value) == 0 {
		return nil, nil
	}
	return k.AddRow(commit.Version, value)
}

// BuildCurrentVersion returns nil unless the key ends with an object under a retention. See IsCurrentVersion.
func (k *KeyRebuild) BuildCurrentVersion() *retentionpb.ArchivedRow {
	if !k.Current.Exists() || !k.Table.hasRetention(k.Key) {
		return nil
	}
	return &retentionpb.ArchivedRow{Key: k.Key, Version: k.Current.Version}
}
