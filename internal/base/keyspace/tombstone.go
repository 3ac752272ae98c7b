package keyspace

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// A recursive delete or move writes only the keys that exist. So that a late write of an absent key can detect
// it, it also deletes two hidden keys that never exist. They appear in the conflict history and the change journal.
const (
	// PrefixTombstonePrefix starts the tombstones that name the exact prefix, for readers of the change journal.
	PrefixTombstonePrefix = HiddenPrefix + "/deleted-prefixes/"
	// FolderTombstonePrefix starts the tombstones that name its GetTombstoneScope, on which a transaction can depend.
	FolderTombstonePrefix = HiddenPrefix + "/deleted-folders/"
	// EpochTombstonePrefix starts the tombstones that name a revision of the token table. A token with a scope of its own
	// writes that of its creation, which aborts the writes that were planned with an earlier table.
	EpochTombstonePrefix = FolderTombstonePrefix + HiddenPrefix
	// MaxRecordWriteCount is MaxWriteCount with the tombstones.
	MaxRecordWriteCount = MaxWriteCount + 2*MaxRecursiveWriteCount + 1
)

// FormatEpochTombstone returns keys that sort by epoch.
func FormatEpochTombstone(epoch uint64) string {
	return fmt.Sprintf("%s%016x", EpochTombstonePrefix, epoch)
}

// FormatPrefixTombstone truncates a prefix that would exceed MaxKeyBytes.
func FormatPrefixTombstone(prefix string) string {
	return PrefixTombstonePrefix + strings.ToValidUTF8(prefix[:min(len(prefix), MaxKeyBytes-len(PrefixTombstonePrefix))], "")
}

// TruncateTombstoneScope returns the longest part of prefix whose folder tombstone fits MaxKeyBytes.
func TruncateTombstoneScope(prefix string) string {
	return strings.ToValidUTF8(prefix[:min(len(prefix), MaxKeyBytes-len(FolderTombstonePrefix))], "")
}

// GetTombstoneScope returns the folder of prefix with the first character of its partial name, if it has one.
// A key thus lies in only two scopes for each folder above it. A prefix is first truncated so that its tombstone fits MaxKeyBytes.
func GetTombstoneScope(prefix string) string {
	prefix = TruncateTombstoneScope(prefix)
	folder := GetFolder(prefix)
	_, characterBytes := utf8.DecodeRuneInString(prefix[len(folder):])
	return prefix[:len(folder)+characterBytes]
}

// FindAffectedKey returns the first of sortedKeys that is changedKey, from the change journal, or lies under the prefix
// whose tombstone that is. It returns "" if there is none.
func FindAffectedKey(sortedKeys []string, changedKey string) string {
	prefix, isTombstone := strings.CutPrefix(changedKey, PrefixTombstonePrefix)
	index, isEqual := slices.BinarySearch(sortedKeys, prefix)
	if isEqual || isTombstone && index < len(sortedKeys) && !IsHidden(sortedKeys[index]) && strings.HasPrefix(sortedKeys[index], prefix) {
		return sortedKeys[index]
	}
	return ""
}
