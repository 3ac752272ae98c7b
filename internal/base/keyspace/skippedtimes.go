package keyspace

import "fmt"

const (
	// SkippedTimesPrefix starts the hidden keys in which a restore records the times that the clocks of its source had stepped over and back into.
	SkippedTimesPrefix = HiddenPrefix + "/skipped-times/"
	skippedTimesLayout = "%d-%d"
)

// FormatSkippedTimesKey takes an exclusive range of Unix times.
func FormatSkippedTimesKey(afterMs, beforeMs uint64) string {
	return SkippedTimesPrefix + fmt.Sprintf(skippedTimesLayout, afterMs, beforeMs)
}

// ParseSkippedTimesKey takes a key that starts with SkippedTimesPrefix.
func ParseSkippedTimesKey(key string) (afterMs, beforeMs uint64, isValid bool) {
	_, err := fmt.Sscanf(key[len(SkippedTimesPrefix):], skippedTimesLayout, &afterMs, &beforeMs)
	return afterMs, beforeMs, err == nil && afterMs < beforeMs
}
