package contenttable

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/index/paging/pagingtest"
)

func newContentID(number uint32) ContentID {
	return ComputeContentID(&object.Descriptor{SHA256: sha256.Sum256(binary.LittleEndian.AppendUint32(nil, number))})
}

func keepAll(uint32) bool { return true }

func TestTableMatchesMap(t *testing.T) {
	const maxDocument = 3000
	rapid.Check(t, func(t *rapid.T) {
		cache := pagingtest.NewCache(rapid.SampledFrom([]int64{48 << 10, 1 << 30}).Draw(t, "limitBytes"))
		table, model := New(cache), map[uint32]bool{}
		t.Repeat(map[string]func(*rapid.T){
			"insert": func(t *rapid.T) {
				start := rapid.Uint32Range(1, maxDocument).Draw(t, "start")
				for document, end := start, rapid.Uint32Range(start, maxDocument).Draw(t, "end"); document <= end; document++ {
					if !model[document] {
						model[document] = true
						table.PutEntry(Entry{Content: newContentID(document), Document: document})
					}
				}
			},
			"remove": func(t *rapid.T) {
				modulus, step := rapid.Uint32Range(1, 50).Draw(t, "modulus"), rapid.IntRange(1, 5000).Draw(t, "step")
				for index, isFirst := 0, true; index != 0 || isFirst; isFirst = false {
					index = table.RemoveEntries(index, step, func(entry Entry) bool { return entry.Document%modulus != 1 })
				}
				for document := range model {
					if document%modulus != 1 {
						delete(model, document)
					}
				}
			},
			"reload": func(t *rapid.T) {
				var err error
				if table, err = Decode(cache, table.AppendEncoding(nil), maxDocument, keepAll); err != nil {
					t.Fatal(err)
				}
			},
		})
		for document := range uint32(maxDocument + 1) {
			if entry := table.FindEntry(newContentID(document)); (entry.Document != 0) != model[document] || entry.Document != 0 && entry.Document != document {
				t.Fatalf("document %d has entry %v; present in the model: %t", document, entry, model[document])
			}
		}
		if table.GetCount() != len(model) {
			t.Fatalf("the table has %d entries, expected %d", table.GetCount(), len(model))
		}
	})
}

func TestDecodeReadsFewPagesOfATableThatExceedsItsCache(t *testing.T) {
	const entryCount = 20_000
	original, cache := New(nil), pagingtest.NewCache(256<<10)
	for document := range uint32(entryCount) {
		original.PutEntry(Entry{Content: newContentID(document + 1), Document: document + 1})
	}
	decoded, err := Decode(cache, original.AppendEncoding(nil), entryCount, keepAll)
	if err != nil {
		t.Fatal(err)
	}
	if statistics := cache.GetStatistics(); decoded.GetCount() != entryCount || statistics.WriteCount == 0 || statistics.ReadCount > entryCount/100 {
		t.Errorf("the table has %d entries, and its cache the statistics %+v; expected %d entries, writes and few reads", decoded.GetCount(), statistics, entryCount)
	}
}

func TestContentTypeIsPartOfContentID(t *testing.T) {
	if ComputeContentID(&object.Descriptor{ContentType: "text/plain"}) == ComputeContentID(&object.Descriptor{ContentType: "text/plain; charset=utf-16"}) {
		t.Error("bodies with different charsets have one content id")
	}
}

func FuzzDecode(f *testing.F) {
	table := New(nil)
	table.PutEntry(Entry{Content: newContentID(1), Document: 1})
	f.Add(table.AppendEncoding(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := Decode(nil, encoded, len(encoded), keepAll); err == nil && len(decoded.AppendEncoding(nil)) != len(encoded) {
			t.Errorf("%d bytes decode to %d entries", len(encoded), decoded.GetCount())
		}
	})
}
