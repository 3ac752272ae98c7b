package retention

import (
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

// KeyRebuild derives the rows that a restore imports for one key. It takes the key's value in a snapshot, if any, then the
// snapshot's rows and then the writes of the log.
type KeyRebuild struct {
	// Table has the snapshot's horizons, and has applied the log. Nothing else uses it meanwhile.
	Table *Table
	// End is the restored state.
	End      Horizon
	Versions []*retentionpb.VersionInterval
	Key      string
	// ErasedVersion is the key's entry in ListErasedVersions of the snapshot.
	ErasedVersion keyspace.Version

	// current is the value after the last write so far.
	current object.Entry
}

// SetSnapshotValue takes a header. Unless a row follows, the value is older than the history, and its version is unknown.
func (k *KeyRebuild) SetSnapshotValue(header []byte, snapshot keyspace.Version) {
	k.current = object.Entry{Version: snapshot, Descriptor: header}
	for matching := range k.Table.rules.matchKey(k.Key) {
		k.current.Version = min(k.current.Version, max(matching.oldest.Version, keyspace.InitialVersion))
	}
}

// AddRow returns nil if the row has expired.
func (k *KeyRebuild) AddRow(version keyspace.Version, value []byte) (*retentionpb.ArchivedRow, error) {
	decoded, err := decodeRow(object.Entry{Key: k.Key, Version: version, Descriptor: value})
	if k.current.Version = version; err != nil {
		return nil, err
	}
	if k.ErasedVersion <= version {
		k.ErasedVersion = 0
	}
	if decoded.flags&flagRestore != 0 {
		// An earlier restore wrote the value soon after its version gap.
		if later := RemoveVersions(k.Versions, 0, version); len(later) > 0 {
			k.current.Version = later[0].First
		}
	}
	return k.filterRow(&decoded), nil
}

// AddWrite takes a commit with only the key's mutation, and returns nil if that has no retained row.
func (k *KeyRebuild) AddWrite(commit *object.Commit) (*retentionpb.ArchivedRow, error) {
	if k.ErasedVersion != 0 {
		// No row has this version or a later one, so it is that of the snapshot's value.
		k.current.Version, k.ErasedVersion = k.ErasedVersion, 0
	}
	value := k.Table.NewRowEncoder().AppendRow(nil, commit, commit.Mutations[0], k.current)
	if k.current = (object.Entry{Version: commit.Version, Descriptor: commit.Mutations[0].Descriptor}); len(value) == 0 {
		return nil, nil
	}
	return k.AddRow(commit.Version, value)
}

// BuildRestoreRow returns the last row, or nil if the key needs none. See flagRestore.
func (k *KeyRebuild) BuildRestoreRow() *retentionpb.ArchivedRow {
	if !k.current.Exists() {
		return nil
	}
	return k.filterRow(&row{version: k.End.Version + 1, timeMs: k.End.TimeMs + 1, flags: flagRestore | flagPrevious, previous: k.current})
}

func (k *KeyRebuild) filterRow(candidate *row) *retentionpb.ArchivedRow {
	if k.Table.expireRow(k.Key, candidate, k.End.TimeMs+1) {
		return nil
	}
	k.Table.markErasures(k.Key, candidate)
	return candidate.archiveRow(k.Key)
}

// ListErasedVersions returns the highest erased version, at most through, for each keyspace.Erasure.Name.
func (t *Table) ListErasedVersions(through keyspace.Version) map[string]keyspace.Version {
	versions := map[string]keyspace.Version{}
	for _, erasure := range t.erasures.encodeErasures() {
		if erasure.Version <= through {
			versions[erasure.Name] = max(versions[erasure.Name], erasure.Version)
		}
	}
	return versions
}
