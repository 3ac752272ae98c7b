package query

import (
	"bytes"
	"context"
	"io"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/index/extraction"
	"github.com/palisade-docs/quire/internal/index/extraction/subprocess"
	"github.com/palisade-docs/quire/internal/index/textquery"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	maxSnippetCount = 100
	// maxSnippetFetchBytes bounds the chunks that one page fetches. The best hits have priority.
	maxSnippetFetchBytes = 64 << 20
	// maxSnippetReaders bounds the bodies that a node fetches or holds for snippets at one time.
	maxSnippetReaders = 32
	snippetTimeout    = time.Second
	// Descriptors are charged to the request in steps of over maxUnchargedDescriptorBytes.
	maxUnchargedDescriptorBytes = 16 << 10
)

type snippetBuilder struct {
	objects   ObjectSource
	chunks    ChunkSource
	extractor *subprocess.Extractor
	// workers bounds the concurrent tokenization.
	readers, workers *admission.Queue
}

// addSnippets fills in the snippets of response. One that fails or exceeds a bound stays empty.
func (b *snippetBuilder) addSnippets(ctx context.Context, flow admission.Flow, query *textquery.Query, response *quirev1.SearchResponse) {
	ctx, cancel := context.WithTimeout(ctx, snippetTimeout)
	defer cancel()
	keys := make([]string, min(len(response.Hits), maxSnippetCount))
	for index := range keys {
		keys[index] = response.Hits[index].Key
	}
	unchargedBytes := 0
	entries, err := b.objects.GetMetered(ctx, response.Version, keys, func(byteCount int) error {
		if unchargedBytes += byteCount; unchargedBytes <= maxUnchargedDescriptorBytes {
			return nil
		}
		byteCount, unchargedBytes = unchargedBytes, 0
		return admission.ReserveAllocatedMemory(ctx, int64(byteCount))
	})
	if err != nil {
		return
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	remainingBytes := maxSnippetFetchBytes
	for index, entry := range entries {
		var descriptor object.Descriptor
		if !entry.Exists() || descriptor.Decode(entry.Descriptor) != nil || !extraction.IsCandidate(&descriptor) {
			continue
		}
		fetchBytes := truncateChunks(&descriptor)
		if fetchBytes > remainingBytes {
			continue
		}
		remainingBytes -= fetchBytes
		ticket, err := b.readers.WaitForAdmission(ctx, flow, admission.SlotCost)
		if err != nil {
			return
		}
		tasks.Go(func() {
			defer b.readers.Release(ticket)
			defer recoverPanic(new(error))
			snippet, err := b.buildSnippet(ctx, flow, query, &descriptor)
			if err != nil {
				return
			}
			hit := response.Hits[index]
			hit.Snippet = snippet.Text
			for _, highlight := range snippet.Highlights {
				hit.Highlights = append(hit.Highlights, &quirev1.Highlight{Start: uint32(highlight[0]), End: uint32(highlight[1])})
			}
		})
	}
}

// truncateChunks drops the chunks beyond what a snippet can use, and returns the size of the rest.
func truncateChunks(descriptor *object.Descriptor) (byteCount int) {
	needsWholeBody := descriptor.IsDocument || !descriptor.IsText
	for index, ref := range descriptor.Chunks {
		if byteCount += int(ref.Size); byteCount >= textquery.MaxSnippetScanBytes && !needsWholeBody {
			descriptor.Chunks, descriptor.Size = descriptor.Chunks[:index+1], uint64(byteCount)
			break
		}
	}
	return byteCount
}

func (b *snippetBuilder) buildSnippet(ctx context.Context, flow admission.Flow, query *textquery.Query, descriptor *object.Descriptor) (textquery.Snippet, error) {
	// Only the head of a document is in this process's memory. The rest streams to the extractor.
	body := io.MultiReader(bytes.NewReader(descriptor.Inline), &object.ChunkReader{
		Chunks: descriptor.Chunks, GetChunk: func(ref object.ChunkRef) ([]byte, error) { return b.chunks.GetChunk(ctx, ref) },
	})
	head := make([]byte, min(descriptor.Size, textquery.MaxSnippetScanBytes))
	if _, err := io.ReadFull(body, head); err != nil {
		return textquery.Snippet{}, err
	}
	ticket, err := b.workers.WaitForAdmission(ctx, flow, admission.SlotCost)
	if err != nil {
		return textquery.Snippet{}, err
	}
	defer b.workers.Release(ticket)
	if ctx.Err() != nil {
		return textquery.Snippet{}, ctx.Err()
	}
	variant := extraction.GetVariant(descriptor)
	if extraction.IsPlainText(head, variant) {
		return query.BuildSnippet(bytes.NewReader(extraction.GetBufferedText(head, variant)), "")
	}
	document := subprocess.Document{Body: io.MultiReader(bytes.NewReader(head), body), Size: descriptor.Size, Variant: variant, Flow: flow}
	// The extraction ends at the first match. After a timeout or damage, the text so far still gives a snippet.
	text, closeText := b.extractor.OpenText(ctx, document, func(error) error { return nil })
	defer closeText()
	return query.BuildSnippet(text, "")
}
