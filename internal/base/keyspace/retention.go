package keyspace

import (
	"fmt"
	"strings"
)

const (
	retentionPrefix = HiddenPrefix + "/retention/"
	// RetentionRulePrefix followed by a prefix is an empty object whose metadata has that prefix's retention.
	RetentionRulePrefix = retentionPrefix + "rules/"
	// RetentionChangeKey never exists. Each commit of SetRetention or a purge deletes it, because the erasures of release 0.5.0 depend on it.
	RetentionChangeKey = retentionPrefix + "changed"
	// RetentionInheritanceKey never exists. From cluster version 6, each commit of SetRetention deletes it, and so makes
	// nested retentions share their history.
	RetentionInheritanceKey = retentionPrefix + "inherit"
	// VersioningStartKey never exists. From cluster version 7, each put under VersioningRulePrefix deletes it, and so keeps
	// a new versioning from extending the bucket's earlier history.
	VersioningStartKey = retentionPrefix + "versioned"
	// VersioningRulePrefix followed by "BUCKET/" is like RetentionRulePrefix, but a token for that bucket may write it.
	VersioningRulePrefix = retentionPrefix + "versioning/"
	// PurgePrefix followed by a prefix is a key that never exists. Its delete purges the history under that prefix.
	PurgePrefix = retentionPrefix + "purge/"
	// HistoryImportKey exists while a restore imports history.
	HistoryImportKey = retentionPrefix + "import"
	// HistoryHorizonsKey never exists. Its deletes carry the horizons of that history.
	HistoryHorizonsKey = retentionPrefix + "horizons"
	// MaxRetentionPrefixBytes is the longest prefix of a retention or a purge.
	MaxRetentionPrefixBytes = MaxKeyBytes - max(len(RetentionRulePrefix), len(PurgePrefix))
)

// ActionPrefix starts the records of administrative calls. See package actionlog.
const ActionPrefix = HiddenPrefix + "/actions/"

// ActionIntentName names the metadata of such a record that has the version of the intent that it replaced.
const ActionIntentName = "intent-version"

// RetentionRange has the keys whose commits every shard replica receives.
var RetentionRange = NewPrefixRange(retentionPrefix)

// ParseVersioningRuleKey returns the "BUCKET/" of a key under VersioningRulePrefix.
func ParseVersioningRuleKey(key string) (bucketPrefix string, isValid bool) {
	bucketPrefix, hasPrefix := strings.CutPrefix(key, VersioningRulePrefix)
	return bucketPrefix, hasPrefix && len(bucketPrefix) > 1 && strings.Index(bucketPrefix, "/") == len(bucketPrefix)-1
}

// PurgeBoundPrefix starts keys that never exist. The delete of one limits the purge of its commit to the history before
// a version and a time, after which the purged keys were not written. It requires cluster version 6.
const PurgeBoundPrefix = retentionPrefix + "bound/"

// FormatPurgeBoundKey returns a key under PurgeBoundPrefix.
func FormatPurgeBoundKey(version Version, timeMs uint64) string {
	return fmt.Sprint(PurgeBoundPrefix, version, " ", timeMs)
}

// ParsePurgeBoundKey is the inverse of FormatPurgeBoundKey.
func ParsePurgeBoundKey(key string) (version Version, timeMs uint64, isValid bool) {
	fields, hasPrefix := strings.CutPrefix(key, PurgeBoundPrefix)
	if !hasPrefix {
		return 0, 0, false
	}
	_, err := fmt.Sscan(fields, &version, &timeMs)
	return version, timeMs, err == nil
}

// VersioningTimePrefix starts keys that never exist. The delete of one supplies a VersioningTime. It requires cluster version 7.
const VersioningTimePrefix = retentionPrefix + "since/"

// VersioningTime divides the history of a bucket from before its versioning, which began at Version, from the later one.
type VersioningTime struct {
	BucketPrefix string
	Version      Version
	TimeMs       uint64
}

// FormatKey returns a key under VersioningTimePrefix.
func (v VersioningTime) FormatKey() string {
	return fmt.Sprintf("%s%d %d/%s", VersioningTimePrefix, v.Version, v.TimeMs, v.BucketPrefix)
}

// ParseVersioningTimeKey is the inverse of FormatKey.
func ParseVersioningTimeKey(key string) (parsed VersioningTime, isValid bool) {
	fields, hasPrefix := strings.CutPrefix(key, VersioningTimePrefix)
	if !hasPrefix {
		return parsed, false
	}
	fields, parsed.BucketPrefix, _ = strings.Cut(fields, "/")
	_, err := fmt.Sscan(fields, &parsed.Version, &parsed.TimeMs)
	return parsed, err == nil
}
