package certifier

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// isFenced reports whether record writes a key under the fence of an unfinished restore. A gateway whose map has
// the fence refuses such a commit, so only one that was planned with an earlier map arrives here.
func (m *Machine) isFenced(record *decodedRecord) bool {
	if record.ignoresRestore {
		return false
	}
	for _, fence := range m.state.Map.GetRestoreFences() {
		if fence.EndVersion != 0 {
			continue
		}
		fenced, markers := keyspace.NewPrefixRange(fence.Prefix), keyspace.NewPrefixRange(keyspace.RestoreMarkerPrefix)
		if fence.Prefix == "" {
			fenced.End = keyspace.NewPrefixRange(keyspace.HiddenPrefix).End
		}
		if record.hasWriteInRange(fenced.Start, min(fenced.End, markers.Start)) || record.hasWriteInRange(max(fenced.Start, markers.End), fenced.End) {
			return true
		}
	}
	return false
}

func (d *decodedRecord) hasWriteInRange(start, end string) bool {
	if d.large != nil {
		return d.large.newCursor(sectionWriteKeys).hasKeyInRange([]byte(start), []byte(end))
	}
	return slices.ContainsFunc(d.writeKeys, func(key []byte) bool { return start <= string(key) && string(key) < end })
}

// writesQuota compares only the last write key of most records, since the hidden keys follow all others.
func (d *decodedRecord) writesQuota() bool {
	mayWrite := d.large != nil || len(d.writeKeys) > 0 && string(d.writeKeys[len(d.writeKeys)-1]) >= keyspace.QuotaPrefix
	return mayWrite && d.hasWriteInRange(keyspace.QuotaRange.Start, keyspace.QuotaRange.End)
}
