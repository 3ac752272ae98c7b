package keyspace

import (
	"fmt"
	"regexp"
	"strings"
)

var idempotencyIDPattern = regexp.MustCompile(`^k[0-9a-f]{32}\.[0-9]+$`)

// FormatIdempotencyID returns the transaction id of one attempt under an idempotency key. It is a stored format:
// callers of different releases must derive the same ids.
func FormatIdempotencyID(keyDigest [16]byte, number int) string {
	return fmt.Sprintf("k%x.%d", keyDigest, number)
}

// TrimAttemptNumber returns the part that all ids of an idempotency key share, or false for any other id.
func TrimAttemptNumber(id string) (sharedPart string, isIdempotencyID bool) {
	sharedPart, _, _ = strings.Cut(id, ".")
	return sharedPart, idempotencyIDPattern.MatchString(id)
}
