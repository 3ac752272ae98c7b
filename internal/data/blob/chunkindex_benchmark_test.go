package blob

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// BenchmarkFindEntries looks up 60 of a million chunks, which are random or consecutive.
func BenchmarkFindEntries(b *testing.B) {
	const chunkCount, requestedCount = 1_000_000, 60
	index, err := openChunkIndex(environment.Environment{FS: vfs.NewMem()}, "index", func(err error) { b.Error(err) })
	for start := uint64(0); start < chunkCount && err == nil; start += 1000 {
		var entries []chunkEntry
		for sequence := start; sequence < start+1000; sequence++ {
			entries = append(entries, chunkEntry{groupID: sequence / 1000 % 16, id: itemID{sequence: sequence}, position: wal.Position{Segment: 1, Offset: uint32(sequence)}})
		}
		err = index.setEntries(entries)
	}
	if err != nil {
		b.Fatal(err)
	}
	defer index.database.Close()
	for _, stride := range []uint64{1, 16_411} {
		for _, isBatched := range []bool{false, true} {
			b.Run(fmt.Sprintf("stride=%d/batched=%t", stride, isBatched), func(b *testing.B) {
				groupIDs, ids := make([]uint64, requestedCount), make([]itemID, requestedCount)
				for b.Loop() {
					sequence := rand.Uint64N(chunkCount)
					for position := range ids {
						sequence = (sequence + stride) % chunkCount
						if groupIDs[position], ids[position] = sequence/1000%16, (itemID{sequence: sequence}); !isBatched {
							_, err = index.findEntry(groupIDs[position], ids[position])
						}
					}
					if isBatched {
						_, err = index.findEntries(groupIDs, ids, func() {})
					}
					if err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
