package blob

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
)

// BenchmarkStoreChunks measures one holder's write path on the real file system, with parallel writers.
func BenchmarkStoreChunks(b *testing.B) {
	for _, shape := range []struct{ chunkCount, chunkBytes int }{{400, 2048}, {1, MaxChunkBytes}} {
		b.Run(fmt.Sprintf("%dx%d", shape.chunkCount, shape.chunkBytes), func(b *testing.B) {
			env := environment.Environment{View: topology.NewView(topology.NewMap(&topologypb.ClusterMap{})), FS: vfs.Default, Logger: slog.Default(), OnFatal: func(err error) { b.Error(err) }}
			store, err := openChunkStore(env, b.TempDir(), chunkListener{}, false)
			requireNoError(b, err)
			b.Cleanup(func() { requireNoError(b, store.close()) })
			data := make([]byte, shape.chunkBytes)
			var sequence atomic.Uint64
			b.SetBytes(int64(shape.chunkCount * shape.chunkBytes))
			b.ResetTimer()
			b.RunParallel(func(iterations *testing.PB) {
				items := make([]*blobpb.Item, shape.chunkCount)
				for iterations.Next() {
					for index := range items {
						items[index] = newItem(itemID{1, sequence.Add(1)}, data)
					}
					if err := store.storeItems(1, items); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}
