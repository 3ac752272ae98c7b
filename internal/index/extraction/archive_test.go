package extraction

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

func TestArchiveWithOverlappingEntriesIsDamaged(t *testing.T) {
	const entryCount = 100
	var text []byte
	for index := range 500 {
		text = append(text, 'a'+byte(index*index/7%26))
	}
	original := extractiontest.BuildDocx(string(text))
	directoryOffset, endOffset := bytes.Index(original, []byte("PK\x01\x02")), bytes.Index(original, []byte("PK\x05\x06"))
	directory, endRecord := bytes.Repeat(original[directoryOffset:endOffset], entryCount), original[endOffset:]
	binary.LittleEndian.PutUint16(endRecord[8:], entryCount)
	binary.LittleEndian.PutUint16(endRecord[10:], entryCount)
	binary.LittleEndian.PutUint32(endRecord[12:], uint32(len(directory)))
	if err := WriteText(t.Context(), io.Discard, slices.Concat(original[:directoryOffset], directory, endRecord), Variant{}); !errors.Is(err, Damaged) {
		t.Errorf("error %v for %d entries that share one stream, expected Damaged", err, entryCount)
	}
}
