package segment

import (
	"bytes"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/index/analysis"
	"github.com/palisade-docs/quire/internal/index/extraction"
)

func TestMetadataOfAnotherTokenizerVersionIsRefused(t *testing.T) {
	tail := new(Segment).encodeTail(nil)
	metadata := tail[:len(tail)-footerBytes]
	if err := new(Segment).decodeMetadata(metadata); err != nil {
		t.Fatalf("unexpected error for the current version: %v", err)
	}
	for _, version := range []string{analysis.Version, extraction.Version} {
		altered := bytes.Replace(metadata, []byte(version), []byte(strings.ToUpper(version)), 1)
		if err := new(Segment).decodeMetadata(altered); err == nil || !strings.Contains(err.Error(), "tokenizer version") {
			t.Errorf("error %v, expected a tokenizer version mismatch", err)
		}
	}
}
