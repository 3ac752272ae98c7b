package keyspace

import "strings"

// A recursive delete or move writes only the keys that exist. So that a late write of an absent key can detect
// it, it also deletes two hidden keys that never exist. They appear in the conflict history and the change journal.
const (
	// PrefixTombstonePrefix starts the tombstones that name the exact prefix, for readers of the change journal.
	PrefixTombstonePrefix = HiddenPrefix + "/deleted-prefixes/"
	// FolderTombstonePrefix starts the tombstones that name its folder, on which a transaction can depend.
	FolderTombstonePrefix = HiddenPrefix + "/deleted-folders/"
	// MaxRecordWriteCount is MaxWriteCount with the tombstones.
	MaxRecordWriteCount = MaxWriteCount + 2*MaxRecursiveWriteCount
)

// FormatPrefixTombstone truncates a prefix that would exceed MaxKeyBytes.
func FormatPrefixTombstone(prefix string) string {
	return PrefixTombstonePrefix + strings.ToValidUTF8(prefix[:min(len(prefix), MaxKeyBytes-len(PrefixTombstonePrefix))], "")
}

// FormatFolderTombstone returns the tombstone of the folder of key, or of the deepest ancestor that fits MaxKeyBytes.
func FormatFolderTombstone(key string) string {
	return FolderTombstonePrefix + GetFolder(key[:min(len(key), MaxKeyBytes-len(FolderTombstonePrefix))])
}

// IsAffectedByChange reports whether changedKey, from the change journal, is key or the tombstone of a prefix of key.
func IsAffectedByChange(key, changedKey string) bool {
	prefix, isTombstone := strings.CutPrefix(changedKey, PrefixTombstonePrefix)
	return changedKey == key || isTombstone && !IsHidden(key) && strings.HasPrefix(key, prefix)
}
