package keyspace

import (
	"crypto/sha256"
	"fmt"
	"strconv"
)

// RestoreRecordPrefix starts the key of each RestoreRecord.
const RestoreRecordPrefix = HiddenPrefix + "/restores/"

// RestoreState is the state of the restore of a prefix. Only RestoreRunning ever changes.
type RestoreState string

const (
	// RestoreRunning permits the restore's writes.
	RestoreRunning RestoreState = "running"
	// RestoreFinished follows a successful comparison with the backup.
	RestoreFinished RestoreState = "finished"
	// RestoreStopped is any other end: the restore was refused or abandoned, or its result is unknown.
	RestoreStopped RestoreState = "stopped"
)

// RestoreRecord is the metadata of an empty hidden key that describes one restore of a prefix. Unlike the fence in the
// cluster map, it changes in transactions, is never dropped, and is part of every backup.
type RestoreRecord struct {
	// Prefix and Source are those of the fence.
	Prefix, Source string
	State          RestoreState
	// The states of Prefix above StartVersion and below EndVersion are incomplete. EndVersion is 0 while the restore runs.
	StartVersion, EndVersion Version
}

// FormatRestoreRecordPrefix returns the prefix of the keys of all restores into prefix.
func FormatRestoreRecordPrefix(prefix string) string {
	return fmt.Sprintf("%s%.16x/", RestoreRecordPrefix, sha256.Sum256([]byte(prefix)))
}

// FormatKey returns the key of r, which depends only on Prefix and Source.
func (r RestoreRecord) FormatKey() string {
	return fmt.Sprintf("%s%.16x", FormatRestoreRecordPrefix(r.Prefix), sha256.Sum256([]byte(r.Source)))
}

// FormatMetadata is the inverse of ParseRestoreRecord.
func (r RestoreRecord) FormatMetadata() map[string]string {
	return map[string]string{
		"prefix": r.Prefix, "source": r.Source, "state": string(r.State),
		"start-version": strconv.FormatUint(r.StartVersion, 10), "end-version": strconv.FormatUint(r.EndVersion, 10),
	}
}

// ParseRestoreRecord reports whether metadata is that of a record at key.
func ParseRestoreRecord(key string, metadata map[string]string) (record RestoreRecord, isValid bool) {
	startVersion, startErr := strconv.ParseUint(metadata["start-version"], 10, 64)
	endVersion, endErr := strconv.ParseUint(metadata["end-version"], 10, 64)
	record = RestoreRecord{metadata["prefix"], metadata["source"], RestoreState(metadata["state"]), startVersion, endVersion}
	return record, startErr == nil && endErr == nil && record.FormatKey() == key
}

// PolicyPrefixes start the keys of the retentions, the versioning rules and the quotas, which a whole restore replaces.
var PolicyPrefixes = []string{RetentionRulePrefix, VersioningRulePrefix, QuotaPrefix}
