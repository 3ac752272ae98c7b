package query

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/index/textquery"
	"github.com/palisade-docs/quire/internal/rpc/admission"
)

type countingChunkSource struct{ fetchedBytes int }

func (s *countingChunkSource) GetChunk(_ context.Context, ref object.ChunkRef) ([]byte, error) {
	s.fetchedBytes += int(ref.Size)
	return bytes.Repeat([]byte("<br>"), int(ref.Size)/4), nil
}

func TestWaitingSnippetHoldsOnlyTheHeadOfADocument(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var chunks countingChunkSource
		builder := snippetBuilder{chunks: &chunks, workers: &admission.Queue{Capacity: admission.ComputeSlotCapacity(1)}}
		if _, err := builder.workers.TryAdmit(admission.Flow{}, admission.SlotCost); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), snippetTimeout)
		defer cancel()
		descriptor := object.Descriptor{Size: 16 << 20, IsDocument: true, Chunks: slices.Repeat([]object.ChunkRef{{Size: 1 << 20}}, 16)}
		if _, err := builder.buildSnippet(ctx, admission.Flow{}, nil, &descriptor); err == nil || chunks.fetchedBytes > textquery.MaxSnippetScanBytes {
			t.Errorf("fetched %d bytes with error %v, expected at most %d and a timeout", chunks.fetchedBytes, err, textquery.MaxSnippetScanBytes)
		}
	})
}
