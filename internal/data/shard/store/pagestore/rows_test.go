package pagestore

import (
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// measuringEncoder makes each replaced descriptor a row, and records the largest buffer.
type measuringEncoder struct{ peakBytes *atomic.Int64 }

func (measuringEncoder) IsEnabled() bool { return true }

func (e measuringEncoder) AppendRow(buffer []byte, _ *object.Commit, _ object.Mutation, previous object.Entry) []byte {
	e.peakBytes.Store(max(e.peakBytes.Load(), int64(len(buffer))))
	return append(buffer, previous.Descriptor...)
}

func TestRowsOfALargeDeleteAreNotBufferedTogether(t *testing.T) {
	const keyCount, descriptorBytes = 500, 16 << 10
	encoder := measuringEncoder{new(atomic.Int64)}
	subject, err := Open(store.Config{
		FS: vfs.NewMem(), Directory: "store", Logger: slog.Default(), NewRowEncoder: func() store.RowEncoder { return encoder }, OnFatal: func(err error) { t.Error(err) },
	})
	requireNoError(t, err)
	defer subject.Close()
	puts, deletes := object.Commit{Version: 2}, object.Commit{Version: 3}
	for index := range keyCount {
		key := fmt.Sprintf("key%04d", index)
		puts.Mutations = append(puts.Mutations, object.Mutation{Key: key, Descriptor: make([]byte, descriptorBytes)})
		deletes.Mutations = append(deletes.Mutations, object.Mutation{Key: key})
	}
	requireNoError(t, subject.Apply([]object.Commit{puts}))
	requireNoError(t, subject.Apply([]object.Commit{deletes}))
	if peakBytes := encoder.peakBytes.Load(); peakBytes > 1<<20 {
		t.Errorf("%d bytes of rows were buffered, expected at most 1 MiB", peakBytes)
	}
	rows, _, err := store.ExportRows(subject.GetRows(), keyspace.FullRange, deletes.Version, store.Cursor{}, math.MaxInt32)
	if err != nil || len(rows) != keyCount {
		t.Errorf("the store has %d rows and error %v, expected %d", len(rows), err, keyCount)
	}
}
