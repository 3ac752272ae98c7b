package keyspace

import (
	"encoding/binary"
	"math/bits"
	"strings"
	"unicode/utf8"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// Version is a position in the commit order. Each committed transaction gets the next one.
// The zero value means "not specified".
type Version = uint64

// InitialVersion is the version of the empty store. The first commit has InitialVersion + 1.
const InitialVersion Version = 1

// MinVersionJump is the least by which the version jumps when a history begins. It exceeds the commits of
// four months at 100,000 per second.
const MinVersionJump = 1 << 40

// IsSameHistory reports whether a cluster can have reached later from earlier without a jump.
func IsSameHistory(earlier, later Version) bool {
	return earlier <= later && later-earlier < MinVersionJump
}

// Delimiter separates the segments of a key in a delimited listing.
const Delimiter = '/'

// HiddenPrefix starts every hidden key. UTF-8 never contains its first byte, so no ordinary key does.
const HiddenPrefix = hiddenStart + "hidden/"

// hiddenStart is above every ordinary key, and below every hidden one.
const hiddenStart = "\xfe"

// IsHidden reports whether a key or prefix starts with HiddenPrefix.
func IsHidden(key string) bool { return strings.HasPrefix(key, HiddenPrefix) }

// MatchesPrefix reports whether prefix selects key. The empty prefix selects no hidden key.
func MatchesPrefix(key, prefix string) bool {
	return strings.HasPrefix(key, prefix) && (prefix != "" || !IsHidden(key))
}

// Limits of keys, objects and transactions.
const (
	MaxKeyBytes            = 1024
	MaxTransactionIDBytes  = 128
	MaxWriteCount          = 100_000
	MaxReadCount           = 320_000 // A range counts as two reads.
	MaxRecursiveWriteCount = 1000
	MaxMetadataBytes       = 8 << 10
	MaxContentTypeBytes    = 256
	MaxRecordBytes         = 4 << 20
	MaxBundleBytes         = 64 << 20
	MaxChunkBytes          = 4 << 20
	MaxObjectBytes         = 50 << 30
)

// ValidateKey returns an InvalidArgument error unless key is 1 to MaxKeyBytes bytes of UTF-8,
// apart from a leading HiddenPrefix.
func ValidateKey(key string) error {
	if key == "" {
		return errcode.New(errcode.InvalidArgument, "key is empty; a key has 1 to %d bytes", MaxKeyBytes)
	}
	return validateText("key", key)
}

// ValidateVisibility refuses a hidden key or prefix as the destination of a user's objects.
func ValidateVisibility(key string) error {
	if IsHidden(key) {
		return errcode.New(errcode.InvalidArgument, "key %q is not valid UTF-8", key)
	}
	return nil
}

// ValidatePrefix is ValidateKey for a prefix, which may be empty.
func ValidatePrefix(prefix string) error {
	return validateText("prefix", prefix)
}

func validateText(parameter, text string) error {
	if len(text) > MaxKeyBytes {
		return errcode.New(errcode.InvalidArgument, "%s %.40q... has %d bytes; the limit is %d", parameter, text, len(text), MaxKeyBytes)
	}
	if !utf8.ValidString(strings.TrimPrefix(text, HiddenPrefix)) {
		return errcode.New(errcode.InvalidArgument, "%s %q is not valid UTF-8", parameter, text)
	}
	return nil
}

// GetSuccessor returns the smallest byte string above key.
func GetSuccessor(key string) string { return key + "\x00" }

// GetCommonPrefixLength returns the number of leading bytes that a and b share.
func GetCommonPrefixLength[A, B ~string | ~[]byte](a A, b B) int {
	limit := min(len(a), len(b))
	if limit < 8 {
		length := 0
		for length < limit && a[length] == b[length] {
			length++
		}
		return length
	}
	// The last word overlaps its predecessor. A loop over single bytes would have an unpredictable length.
	for offset := 0; ; offset = min(offset+8, limit-8) {
		if difference := binary.LittleEndian.Uint64([]byte(a[offset:offset+8])) ^ binary.LittleEndian.Uint64([]byte(b[offset:offset+8])); difference != 0 {
			return offset + bits.TrailingZeros64(difference)/8
		}
		if offset == limit-8 {
			return limit
		}
	}
}
