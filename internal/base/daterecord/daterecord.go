// Package daterecord defines the hidden keys in which the S3 gateway records the Last-Modified dates that it has stated.
// A purge removes the names and digests from them, and must leave every date condition as strict as it was.
package daterecord

import (
	"crypto/sha256"
	"fmt"
	"strconv"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	// Prefix starts the keys of Record and PurgedDates. It is that of no bucket, because a name is not empty.
	Prefix = keyspace.HiddenPrefix + "/dates/"
	// ReplacementKey never exists. A purge deletes it together with its changes of records, which may then use the reserve of a disk.
	ReplacementKey = Prefix + "replaced"

	keyName          = keyspace.S3MetadataPrefix + "key"
	versionName      = keyspace.S3MetadataPrefix + "version"
	secondName       = keyspace.S3MetadataPrefix + "second"
	identityName     = keyspace.S3MetadataPrefix + "identity"
	prefixLengthName = keyspace.S3MetadataPrefix + "prefix-length"
	prefixDigestName = keyspace.S3MetadataPrefix + "prefix-digest"
)

// Record states that a caller may have Second as the Last-Modified of Key at Version.
type Record struct {
	Key     string
	Version keyspace.Version
	Second  int64
	// Identity is the FormatIdentity of that object, or empty after its purge.
	Identity string
}

// FormatIdentity is the same for an object that a restore has given another version.
func FormatIdentity(changeTimeMs int64, digest []byte) string {
	return fmt.Sprintf("%d %.8x", changeTimeMs, digest)
}

// ParseRecord leaves malformed numbers at 0, which matches no date. For the metadata of PurgedDates, Key is empty.
func ParseRecord(metadata map[string]string) Record {
	record := Record{Key: metadata[keyName], Identity: metadata[identityName]}
	record.Version, _ = strconv.ParseUint(metadata[versionName], 10, 64)
	record.Second, _ = strconv.ParseInt(metadata[secondName], 10, 64)
	return record
}

func formatDigest(text string) string { return fmt.Sprintf("%.16x", sha256.Sum256([]byte(text))) }

// GetRecordPrefix starts the keys of the records of key. It hashes key, which may have the maximum length.
func GetRecordPrefix(key string) string { return Prefix + formatDigest(key) + "." }

// FormatKey returns the hidden key of r.
func (r Record) FormatKey() string { return GetRecordPrefix(r.Key) + strconv.FormatUint(r.Version, 10) }

// FormatMetadata is the inverse of ParseRecord.
func (r Record) FormatMetadata() map[string]string {
	return map[string]string{keyName: r.Key, identityName: r.Identity, versionName: strconv.FormatUint(r.Version, 10), secondName: strconv.FormatInt(r.Second, 10)}
}

// PurgedDates replaces the records of one keyspace.DatePeriod whose keys are under a prefix, and were absent at Version.
type PurgedDates struct {
	prefixLength int
	prefixDigest string
	Version      keyspace.Version
	// LastSecond is the latest Second of those records.
	LastSecond int64
}

// NewPurgedDates keeps only a digest of the folder of prefix, which may be the name of a file.
func NewPurgedDates(prefix string, version keyspace.Version, lastSecond int64) PurgedDates {
	folder := keyspace.GetFolder(prefix)
	return PurgedDates{prefixLength: len(folder), prefixDigest: formatDigest(folder), Version: version, LastSecond: lastSecond}
}

// ParsePurgedDates is the inverse of PurgedDates.FormatMetadata.
func ParsePurgedDates(metadata map[string]string) PurgedDates {
	record := ParseRecord(metadata)
	prefixLength, _ := strconv.ParseUint(metadata[prefixLengthName], 10, 16)
	return PurgedDates{prefixLength: int(prefixLength), prefixDigest: metadata[prefixDigestName], Version: record.Version, LastSecond: record.Second}
}

// GetPurgedDatesPrefix starts the keys of the PurgedDates that can cover date.
func GetPurgedDatesPrefix(date time.Time) string {
	return fmt.Sprintf("%spurged/%d/", Prefix, keyspace.GetDatePeriod(date))
}

// FormatKey returns the hidden key of p, which no other value has.
func (p PurgedDates) FormatKey() string {
	return fmt.Sprintf("%s%s.%d.%d", GetPurgedDatesPrefix(time.Unix(p.LastSecond, 0)), p.prefixDigest, p.Version, p.LastSecond)
}

// FormatMetadata returns the metadata of the hidden key of p.
func (p PurgedDates) FormatMetadata() map[string]string {
	return map[string]string{
		prefixLengthName: strconv.Itoa(p.prefixLength), prefixDigestName: p.prefixDigest,
		versionName: strconv.FormatUint(p.Version, 10), secondName: strconv.FormatInt(p.LastSecond, 10),
	}
}

// CoversDate reports whether a caller may have date from a purged object of key, whose current object has version.
func (p PurgedDates) CoversDate(key string, version keyspace.Version, date time.Time) bool {
	return p.Version < version && p.LastSecond >= date.Unix() && p.prefixLength <= len(key) && formatDigest(key[:p.prefixLength]) == p.prefixDigest
}
