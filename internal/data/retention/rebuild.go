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

// AddSnapshotRow returns nil if the row has expired. Current has the snapshot's object and its version.
//
// Release 0.5.0 exported the erasures that followed the snapshot too. No erasure precedes the replacement of its object,
// so the flag of the snapshot's current object is one of those. The log, if it is replayed, repeats that erasure.
func (k *KeyRebuild) AddSnapshotRow(version keyspace.Version, value []byte) (*retentionpb.ArchivedRow, error) {
	decoded, err := decodeRow(object.Entry{Key: k.Key, Version: version, Descriptor: value})
	if err != nil {
		return nil, err
	} else if k.Current.Exists() && k.Current.Version == version {
		decoded.flags &^= flagErased
	}
	return k.archiveRetainedRow(&decoded), nil
}

// archiveRetainedRow returns nil if decoded has expired.
func (k *KeyRebuild) archiveRetainedRow(decoded *row) *retentionpb.ArchivedRow {
	if k.Table.expireRow(k.Key, decoded, k.EndTimeMs+1) {
		return nil
	}
	k.Table.markErasures(k.Key, decoded)
	return decoded.archiveRow(k.Key)
}

// AddWrite takes a commit with only the key's mutation, and returns nil if that has no retained row.
func (k *KeyRebuild) AddWrite(commit *object.Commit) (*retentionpb.ArchivedRow, error) {
	value := k.Table.NewRowEncoder().AppendRow(nil, commit, commit.Mutations[0], k.Current)
	if k.Current = (object.Entry{Version: commit.Version, Descriptor: commit.Mutations[0].Descriptor}); len(value) == 0 {
		return nil, nil
	}
	decoded, err := decodeRow(object.Entry{Key: k.Key, Version: commit.Version, Descriptor: value})
	if err != nil {
		return nil, err
	}
	return k.archiveRetainedRow(&decoded), nil
}

// BuildCurrentVersion returns nil unless the key ends with an object under a retention. See IsCurrentVersion.
func (k *KeyRebuild) BuildCurrentVersion() *retentionpb.ArchivedRow {
	if !k.Current.Exists() || !k.Table.hasRetention(k.Key) {
		return nil
	}
	return &retentionpb.ArchivedRow{Key: k.Key, Version: k.Current.Version}
}

// RaiseIncompleteHorizons takes the key of an object that a snapshot has without its version, and exported, the horizons
// of that snapshot. An export states the version of each object under a retention. Release 0.5.0 omitted it, and all rows,
// once the retention had been removed, so the history under such a retention begins only at snapshot.
func (t *Table) RaiseIncompleteHorizons(exported *Table, key string, snapshot Horizon) {
	if keyspace.IsRestoreKey(key) {
		return
	}
	for incomplete := range exported.rules.matchKey(key) {
		if own := t.rules.findRule(incomplete.prefix); own != nil && incomplete.oldest.Version < snapshot.Version {
			own.oldest.raiseTo(snapshot)
		}
	}
}
