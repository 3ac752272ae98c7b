package gateway

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// maxLateEntryCount bounds the late entries in flight. While homes are slow every record is late, and
// one entry for each would depose the leader. See journal/hot-replicas.md.
const maxLateEntryCount = 32

// lateEntry is the late records of one batch that share a log entry.
type lateEntry struct {
	records                  [][]byte
	deadline, appendDeadline time.Time
	// result is set when done is closed.
	done   chan struct{}
	result entryResult
}

// proposeLateRecord proposes the record at index, with those of batch that join it during the wait for a slot.
func (b *batcher) proposeLateRecord(batch *commitBatch, index int) entryResult {
	b.metrics.lateCount.Inc()
	b.mutex.Lock()
	entry, isOwner := batch.openLateEntry, batch.openLateEntry == nil
	if isOwner {
		entry = &lateEntry{records: make([][]byte, len(batch.items)), done: make(chan struct{})}
		batch.openLateEntry = entry
	}
	entry.records[index], entry.deadline = batch.items[index].record, selectEarlierDeadline(entry.deadline, batch.items[index].deadline)
	entry.appendDeadline = selectEarlierDeadline(entry.appendDeadline, batch.items[index].appendDeadline)
	for offset, follower := range batch.items[index].followers {
		entry.records[index+1+offset] = follower.record
	}
	b.mutex.Unlock()
	if isOwner {
		b.runLateEntry(batch, entry)
	}
	<-entry.done
	return entry.result
}

func (b *batcher) runLateEntry(batch *commitBatch, entry *lateEntry) {
	defer close(entry.done)
	ctx, cancel := context.WithTimeout(context.Background(), storeTimeout)
	defer cancel()
	entry.result.err = acquireSlot(ctx, b.lateSlots)
	b.mutex.Lock()
	batch.openLateEntry = nil
	b.mutex.Unlock()
	if entry.result.err == nil {
		entry.result = b.proposeRecords(batch, entry.records, entry.deadline, entry.appendDeadline)
		<-b.lateSlots
	}
}

func acquireSlot(ctx context.Context, slots chan struct{}) error {
	select {
	case slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return errcode.New(errcode.Unavailable, "earlier commits have been waiting for blob holders or the leader for %v", storeTimeout)
	}
}

// selectEarlierDeadline treats the zero time as no deadline.
func selectEarlierDeadline(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}
