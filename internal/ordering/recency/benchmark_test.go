package recency

import (
	"fmt"
	"testing"
)

// BenchmarkApplySummary applies entries that write 100 folders each.
func BenchmarkApplySummary(b *testing.B) {
	summaries, keys := make([]Summary, 1<<12), make([]string, 100)
	for index := range summaries {
		for keyIndex := range keys {
			keys[keyIndex] = fmt.Sprintf("%d-%d/name", index, keyIndex)
		}
		summaries[index] = Summary{Through: 2, Entries: Seed(0).SummarizeEntry(2, keys)}
	}
	var table Table
	for index := 0; b.Loop(); index++ {
		table.ApplySummary(summaries[index%len(summaries)])
	}
}
