package keyspace

import (
	"crypto/sha256"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"
)

const (
	// erasurePrefix starts keys that never exist. The delete of one erases one write from the history.
	erasurePrefix = retentionPrefix + "erase/"
	// maxErasureKeyBytes leaves room for erasurePrefix, a version and a digest.
	maxErasureKeyBytes = 896
)

// MaxVersionWriteCount bounds the erasures of a transaction, and also its copies of earlier versions.
const MaxVersionWriteCount = 10_000

// OwnVersion in an Erasure stands for the version of the commit that contains it.
const OwnVersion Version = math.MaxUint64

// Erasure identifies the write of a key at Version.
type Erasure struct {
	// Name is the key, or the start of a long key with the SHA-256 of all of it.
	Name    string
	Version Version
}

// NewErasure returns the Erasure of the write of key at version.
func NewErasure(key string, version Version) Erasure {
	if len(key) > maxErasureKeyBytes {
		key = fmt.Sprintf("%s%x", strings.ToValidUTF8(key[:maxErasureKeyBytes], ""), sha256.Sum256([]byte(key)))
	}
	return Erasure{Name: key, Version: version}
}

// FormatKey returns the hidden key whose delete commits e.
func (e Erasure) FormatKey() string { return fmt.Sprintf("%s%d/%s", erasurePrefix, e.Version, e.Name) }

// FormatErasureConflictKey returns a hidden key that never exists, and that each erasure of a write of key deletes.
func FormatErasureConflictKey(key string) string { return NewErasure(key, 0).FormatKey() }

// ErasureKeyRange has the FormatKey of every Erasure whose Version is not 0. The character ':' follows the digits.
var ErasureKeyRange = Range{Start: erasurePrefix + "1", End: erasurePrefix + ":"}

// ParseErasureKey is the inverse of Erasure.FormatKey, for a key of the commit at commitVersion.
func ParseErasureKey(hiddenKey string, commitVersion Version) (erasure Erasure, isErasure bool) {
	fields, hasPrefix := strings.CutPrefix(hiddenKey, erasurePrefix)
	digits, name, _ := strings.Cut(fields, "/")
	version, err := strconv.ParseUint(digits, 10, 64)
	return Erasure{Name: name, Version: min(version, commitVersion)}, hasPrefix && err == nil && version != 0
}

// GetRange returns a range that contains the key of e.
func (e Erasure) GetRange() Range {
	if len(e.Name) > maxErasureKeyBytes {
		return NewPrefixRange(e.Name[:len(e.Name)-2*sha256.Size])
	}
	return Range{Start: e.Name, End: GetSuccessor(e.Name)}
}

// ParseErasureConflictKey is the inverse of FormatErasureConflictKey, for a key that it has not shortened.
func ParseErasureConflictKey(hiddenKey string) (key string, isValid bool) {
	key, hasPrefix := strings.CutPrefix(hiddenKey, FormatErasureConflictKey(""))
	return key, hasPrefix && len(key) <= maxErasureKeyBytes && ValidateKey(key) == nil
}

// GetErasureConflictRange returns a range with the FormatErasureConflictKey of each key under prefix.
func GetErasureConflictRange(prefix string) Range {
	return NewPrefixRange(FormatErasureConflictKey(prefix[:min(len(prefix), maxErasureKeyBytes-utf8.UTFMax)]))
}
