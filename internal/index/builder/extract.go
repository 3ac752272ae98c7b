package builder

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/index/extraction"
	"github.com/palisade-docs/quire/internal/index/segment"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

// addBody adds the text of body to writer, or the reason why it has none. An error is transient.
func (l *lineage) addBody(ctx context.Context, writer *segment.Writer, document uint32, body *documentBody, limiter *throttle.Limiter) error {
	if body.err != nil {
		return body.err
	}
	descriptor, variant := &body.descriptor, extraction.GetVariant(&body.descriptor)
	if !isStreamed(descriptor) {
		switch {
		case extraction.IsPlainText(body.content, variant):
			text, textType := extraction.GetBufferedText(body.content, descriptor.ContentType)
			writer.AddBytes(document, text, textType)
		case extraction.IsBinary(body.content, variant):
			writer.AddSkipped(document, string(extraction.NotText))
		default:
			return l.addExtractedText(ctx, writer, document, body.content, variant)
		}
		return nil
	}
	openBody := func() io.Reader {
		return &chunkReader{ctx: ctx, blobs: l.host.config.Blobs, limiter: limiter, chunks: descriptor.Chunks}
	}
	reader := bufio.NewReader(openBody())
	switch head, err := reader.Peek(contenttype.HeadBytes); {
	case err != nil:
		return err
	case extraction.IsPlainText(head, variant):
		text, textType, err := extraction.OpenPlainText(reader, head, descriptor.ContentType, openBody)
		if err != nil {
			return err
		}
		return l.addLongText(writer, document, text, textType)
	case extraction.IsBinary(head, variant):
		writer.AddSkipped(document, string(extraction.NotText))
		return nil
	case descriptor.Size > extraction.MaxDocumentBytes:
		writer.AddSkipped(document, string(extraction.TooLarge))
		return nil
	}
	content := make([]byte, descriptor.Size)
	if _, err := io.ReadFull(reader, content); err != nil {
		return err
	}
	return l.addExtractedText(ctx, writer, document, content, variant)
}

func (l *lineage) addExtractedText(ctx context.Context, writer *segment.Writer, document uint32, content []byte, variant extraction.Variant) error {
	var text bytes.Buffer
	var reason extraction.SkipReason
	switch err := l.host.config.Extractor.WriteText(ctx, &text, content, variant); {
	case err != nil && !errors.As(err, &reason):
		return err
	case err != nil && reason != extraction.Partial:
		writer.AddSkipped(document, string(reason))
	case text.Len() > maxBufferedBodyBytes:
		if err := l.addLongText(writer, document, &text, ""); err != nil {
			return err
		}
	default:
		writer.AddBytes(document, text.Bytes(), "")
	}
	if reason == extraction.Partial {
		writer.MarkPartial()
	}
	return nil
}

// addLongText adds text whose postings may spill to files.
func (l *lineage) addLongText(writer *segment.Writer, document uint32, text io.Reader, contentType string) error {
	// Most texts need no spill, so an unwritable directory matters only if the writer fails.
	directoryError := l.host.config.FS.MkdirAll(l.directory.GetSpillPath(), 0o700)
	if err := writer.AddDocument(document, text, contentType); err != nil {
		return errors.Join(err, directoryError)
	}
	return nil
}
