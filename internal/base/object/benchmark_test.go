package object

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func buildFolderEntries(metadata map[string]string) []Entry {
	random, entries := rand.New(rand.NewPCG(1, 2)), make([]Entry, 50)
	for index := range entries {
		descriptor := Descriptor{
			Size: 2000, ContentType: "text/plain", Metadata: metadata, WriteTimeMs: 1 << 40, ChangeTimeMs: 1<<40 + random.Uint64N(2)<<20,
			Chunks: []ChunkRef{{GroupID: 1, Size: 2000}},
		}
		entries[index] = Entry{Key: fmt.Sprintf("tenant/projects/reports/%03d-%x.txt", 7*index, random.Uint64()), Version: 1<<33 + random.Uint64N(1<<20), Descriptor: descriptor.Append(nil)}
	}
	return entries
}

// BenchmarkPackFolder lists 50 entries with their tails, and visits them as a sealer does.
func BenchmarkPackFolder(b *testing.B) {
	for _, metadata := range []map[string]string{nil, {"owner": "alice", "etag": "0123456789abcdef"}} {
		b.Run(fmt.Sprint("metadata=", len(metadata)), func(b *testing.B) {
			b.ReportAllocs()
			entries, tails := buildFolderEntries(metadata), []byte(nil)
			for b.Loop() {
				packer := NewListingPacker()
				tails = tails[:0]
				for _, entry := range entries {
					packer.AddEntry(entry)
					tails = AppendTail(tails, entry.Descriptor)
				}
				packed, err := packer.Finish()
				if err == nil {
					err = VisitDescriptors(packed, tails, func(_, _, _ []byte, _ bool) {})
				}
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
