package coverage

import (
	"encoding/binary"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/index/builder/contenttable"
)

func TestHalfOfASplitHasHalfOfTheContentTable(t *testing.T) {
	whole, kept := NewTracker(nil), roaring.New()
	for number := range uint64(1000) {
		var content contenttable.ContentID
		binary.LittleEndian.PutUint64(content[:], number)
		if document, _ := whole.BindContent(content); number%2 == 0 {
			kept.Add(document)
		}
	}
	half, err := DecodeTracker(nil, whole.AppendEncoding(nil), kept, kept)
	if err != nil {
		t.Fatal(err)
	}
	if byteCount := half.GetMemoryBytes(); 2*byteCount > whole.GetMemoryBytes() {
		t.Errorf("the table has %d bytes, expected at most half of %d", byteCount, whole.GetMemoryBytes())
	}
}
