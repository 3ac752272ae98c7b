package blob

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
)

func TestErasureRemovesTheTornTailOfAPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, newGroup(1, 1, 1))
		live, torn := f.putChunks(1, 1, 10, 100_000), f.generateBytes(2<<20)
		_, err := appendItems(f.holders[1].chunks.packs, func(int) uint64 { return 1 }, []*blobpb.Item{newItem(itemID{1, 1}, torn)})
		requireNoError(t, err)
		synctest.Wait()
		f.startNode(1, f.cutPower(50, 1)[1])
		countTornBlocks := func() (count int) {
			for _, path := range f.listFiles(1, "chunks/packs", "") {
				file, err := f.getFS(1).Open(path)
				requireNoError(t, err)
				content, err := io.ReadAll(file)
				requireNoError(t, err)
				for offset := 0; offset < len(torn); offset += 64 << 10 {
					if bytes.Contains(content, torn[offset:][:32]) {
						count++
					}
				}
			}
			return count
		}
		if countTornBlocks() == 0 {
			t.Fatal("the power loss left no torn record")
		}
		f.waitUntilComplete(1)
		_, err = f.holders[1].EraseGarbage(t.Context())
		requireNoError(t, err)
		if count := countTornBlocks(); count > 0 {
			t.Errorf("%d blocks of the torn record have outlasted the erasure", count)
		}
		f.requireChunks(1, live)
	})
}
