package pagestore

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/object"
)

func TestConcurrentReadsOfLargeHistoryRecordsAreBounded(t *testing.T) {
	const readerCount, deleteCount, keyBytes, maxDecodedBytes = 40, 2000, 1000, 32 << 20
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		subject := openStore(t, smallOptions.Open, fs, "store").(*Store)
		mutations := []object.Mutation{{Key: "a", Descriptor: []byte("new")}}
		for index := range deleteCount {
			mutations = append(mutations, object.Mutation{Key: fmt.Sprintf("b%04d%s", index, strings.Repeat("k", keyBytes))})
		}
		requireNoError(t, subject.Apply([]object.Commit{
			{Version: 2, Mutations: []object.Mutation{{Key: "a", Descriptor: []byte("old")}}}, {Version: 3, Mutations: mutations},
		}))
		settleStore(t, subject)
		// After a restart, no history is in memory.
		requireNoError(t, subject.Close())
		subject = openStore(t, smallOptions.Open, fs, "store").(*Store)
		defer subject.Close()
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
		if byteCount := activeCount.Load() * deleteCount * keyBytes; byteCount > maxDecodedBytes {
			t.Errorf("the readers hold %d decoded bytes, expected at most %d", byteCount, maxDecodedBytes)
		}
		close(resume)
		readers.Wait()
		if count := activeCount.Load(); count != readerCount {
			t.Errorf("%d readers found the old value, expected %d", count, readerCount)
		}
	})
}
