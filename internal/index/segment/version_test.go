package segment

import (
	"bytes"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/index/analysis"
)

func TestMetadataOfAnotherTokenizerVersionIsRefused(t *testing.T) {
	tail := new(Segment).encodeTail(nil)
	metadata := tail[:len(tail)-footerBytes]
	if err := new(Segment).decodeMetadata(metadata); err != nil {
		t.Fatalf("unexpected error for the current version: %v", err)
	}
	metadata = bytes.Replace(metadata, []byte(analysis.Version), []byte(strings.ToUpper(analysis.Version)), 1)
	if err := new(Segment).decodeMetadata(metadata); err == nil || !strings.Contains(err.Error(), "tokenizer version") {
		t.Errorf("error %v, expected a tokenizer version mismatch", err)
	}
}
