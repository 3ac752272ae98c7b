package conflict

import (
	"fmt"
	"testing"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

// A record of 64 ranges is checked in the certifier's serial stage, where all commits wait for it. The growth
// of the tree measures that work without a clock: 5 MiB take about the 25 ms that one record may use.
func TestKnownIssueRangesOfOneOrdinaryRecordIndexAMillionNames(t *testing.T) {
	knownissue.ExpectFailure(t, "range checks inserted")
	const rangeCount, depth, namesPerFolder, snapshot, maxInsertedBytes = 64, 16, 1000, 1, 5 << 20
	history := NewHistory(1 << 30)
	var starts [rangeCount][]byte
	for rangeIndex := range rangeCount {
		prefix := fmt.Sprintf("%02d/", rangeIndex)
		for range depth {
			keys := make([][]byte, namesPerFolder)
			for index := range keys {
				keys[index] = fmt.Appendf(nil, "%sa%04d", prefix, index)
			}
			history.Add(newKeyList(keys), snapshot+1)
			prefix += "m/"
		}
		starts[rangeIndex] = []byte(prefix)
	}
	initialBytes := history.GetMemoryBytes()
	for rangeIndex, start := range starts {
		if end := fmt.Appendf(nil, "%02d/z", rangeIndex); history.IsRangeWritten(start, end, snapshot) {
			t.Fatalf("IsRangeWritten(%q, %q) = true, expected false", start, end)
		}
	}
	if insertedBytes := history.GetMemoryBytes() - initialBytes; insertedBytes > maxInsertedBytes {
		t.Errorf("%d range checks inserted %d bytes into the tree, expected at most %d", rangeCount, insertedBytes, maxInsertedBytes)
	}
}
