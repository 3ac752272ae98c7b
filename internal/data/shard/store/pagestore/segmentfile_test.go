package pagestore

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

const absentKeyCount, absentKeyBytes = 2000, 1000

// openWithLargeHistoryRecord returns a store in which version 3 has replaced key "a" and deleted many absent keys.
func openWithLargeHistoryRecord(t *testing.T) *Store {
	fs := vfs.NewMem()
	subject := openStore(t, smallOptions.Open, fs, "store").(*Store)
	mutations := []object.Mutation{{Key: "a", Descriptor: []byte("new")}}
	for index := range absentKeyCount {
		mutations = append(mutations, object.Mutation{Key: fmt.Sprintf("b%04d%s", index, strings.Repeat("k", absentKeyBytes))})
	}
	requireNoError(t, subject.Apply([]object.Commit{
		{Version: 2, Mutations: []object.Mutation{{Key: "a", Descriptor: []byte("old")}}}, {Version: 3, Mutations: mutations},
	}))
	settleStore(t, subject)
	// After a restart, no history is in memory.
	requireNoError(t, subject.Close())
	subject = openStore(t, smallOptions.Open, fs, "store").(*Store)
	t.Cleanup(func() { _ = subject.Close() })
	return subject
}

func TestReadLeavesTheQueueForLargeHistoryBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		subject := openWithLargeHistoryRecord(t)
		requireNoError(t, subject.files.largeBlockBudget.Acquire(t.Context(), largeBlockBudgetBytes))
		const holdDuration = time.Minute
		time.AfterFunc(holdDuration, func() { subject.files.largeBlockBudget.Release(largeBlockBudgetBytes) })
		entries := []object.Entry{{Key: "a"}}
		if err := subject.Get(2, entries); err == nil || errors.Is(err, store.ErrCorrupt) {
			t.Errorf("Get returned error %v behind a full queue, expected a refusal", err)
		}
		time.Sleep(holdDuration)
		if requireNoError(t, subject.Get(2, entries)); string(entries[0].Descriptor) != "old" {
			t.Errorf("the next Get returned descriptor %q, expected the old one", entries[0].Descriptor)
		}
	})
}

func TestKnownIssueReadOfAnOldVersionVisitsTheDeletesOfAbsentKeys(t *testing.T) {
	knownissue.ExpectFailure(t, "values of the history")
	subject := openWithLargeHistoryRecord(t)
	var copied pageCopy
	requireNoError(t, subject.copyPage(&copied, "a", true))
	r, valueCount := acquireReader(), 0
	defer r.release()
	_, err := r.chain.visitRecord(subject, copied.head, func(oldValue) { valueCount++ })
	if requireNoError(t, err); valueCount >= absentKeyCount {
		t.Errorf("the read of one key visits %d values of the history, expected fewer than %d", valueCount, absentKeyCount)
	}
}

func TestConcurrentReadsOfLargeHistoryRecordsAreBounded(t *testing.T) {
	const readerCount, maxDecodedBytes = 40, 32 << 20
	synctest.Test(t, func(t *testing.T) {
		subject := openWithLargeHistoryRecord(t)
		var copied pageCopy
		requireNoError(t, subject.copyPage(&copied, "a", true))

		var readers sync.WaitGroup
		var activeCount atomic.Int64
		resume := make(chan struct{})
		for range readerCount {
			readers.Go(func() {
				r := acquireReader()
				defer r.release()
				_, err := r.chain.visitRecord(subject, copied.head, func(value oldValue) {
					if string(value.descriptor) == "old" {
						activeCount.Add(1)
						<-resume
					}
				})
				if err != nil {
					t.Error(err)
				}
				if cap(r.chain.blocks.block) > maxPooledBytes || r.chain.records.reader.GetRemaining() != nil {
					t.Error("the reader retains the block after visitRecord")
				}
			})
		}
		synctest.Wait()
		if byteCount := activeCount.Load() * absentKeyCount * absentKeyBytes; byteCount > maxDecodedBytes {
			t.Errorf("the readers hold %d decoded bytes, expected at most %d", byteCount, maxDecodedBytes)
		}
		close(resume)
		readers.Wait()
		if count := activeCount.Load(); count != readerCount {
			t.Errorf("%d readers found the old value, expected %d", count, readerCount)
		}
	})
}
