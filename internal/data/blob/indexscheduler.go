package blob

import "github.com/cockroachdb/pebble/v2"

// indexScheduler starts no compaction once the index has failed. Pebble would otherwise repeat one
// whose input is unreadable in a busy loop.
type indexScheduler struct {
	pebble.CompactionScheduler
	index *chunkIndex
}

func newIndexScheduler(index *chunkIndex) indexScheduler {
	// The default scheduler's goroutine outlives a failed Open. It only follows increases of the
	// compaction concurrency, which has none here.
	return indexScheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), index}
}

func (s indexScheduler) Register(goroutineCount int, database pebble.DBForCompaction) {
	s.CompactionScheduler.Register(goroutineCount, scheduledIndex{database, s.index})
}

// scheduledIndex is the index as its scheduler sees it.
type scheduledIndex struct {
	pebble.DBForCompaction
	index *chunkIndex
}

func (s scheduledIndex) GetAllowedWithoutPermission() int {
	if s.index.failure.Load() != nil {
		return 0
	}
	return s.DBForCompaction.GetAllowedWithoutPermission()
}
