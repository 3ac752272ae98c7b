package builder

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/index/extraction"
	"github.com/palisade-docs/quire/internal/index/extraction/subprocess"
	"github.com/palisade-docs/quire/internal/index/segment"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

var errUnexpectedContainer = errors.New("the body is a container, which its descriptor does not declare")

// addBody adds the text of body to writer, or the reason why it has none. An error is transient.
func (l *lineage) addBody(ctx context.Context, writer *segment.Writer, job tokenizerJob, body *documentBody, limiter *throttle.Limiter) error {
	if body.err != nil {
		return body.err
	}
	descriptor, variant := &body.descriptor, extraction.GetVariant(&body.descriptor)
	document, input := job.document, subprocess.Document{Size: descriptor.Size, Variant: variant}
	input.Flow = admission.NewClassFlow("", job.tenant)
	if !isStreamed(descriptor) {
		switch {
		case extraction.IsPlainText(body.content, variant):
			writer.AddBytes(document, extraction.GetBufferedText(body.content, variant), "")
		case extraction.IsBinary(body.content, variant):
			writer.AddSkipped(document, string(extraction.NotText))
		case !job.allowsContainer && extraction.IsContainer(body.content, variant):
			return errUnexpectedContainer
		default:
			input.Body = bytes.NewReader(body.content)
			return recordSkipReason(writer, document, l.addExtractedText(ctx, writer, document, input))
		}
		return nil
	}
	openBody := func() io.Reader { return l.openChunks(ctx, descriptor, limiter) }
	reader := bufio.NewReaderSize(openBody(), contenttype.MaxMailHeadBytes)
	head, err := reader.Peek(contenttype.MaxMailHeadBytes)
	switch {
	case err != nil:
		return err
	case extraction.IsPlainText(head, variant):
		return l.addLongText(writer, document, extraction.OpenPlainText(reader, head, variant, openBody))
	case extraction.IsBinary(head, variant):
		writer.AddSkipped(document, string(extraction.NotText))
		return nil
	}
	head, input.Body, err = bytes.Clone(head), reader, extraction.TooLarge
	if descriptor.Size <= extraction.MaxDocumentBytes {
		err = l.addExtractedText(ctx, writer, document, input)
	}
	if errors.Is(err, extraction.TooLarge) && extraction.IsTextWithMail(head, variant) {
		// Plain text has no limit, but leaves the message encoded.
		if err = l.addLongText(writer, document, extraction.OpenPlainText(openBody(), head, variant, openBody)); err == nil {
			writer.MarkPartial()
		}
	}
	return recordSkipReason(writer, document, err)
}

// recordSkipReason returns err unless it is a SkipReason.
func recordSkipReason(writer *segment.Writer, document uint32, err error) error {
	if reason, isSkipped := errors.AsType[extraction.SkipReason](err); isSkipped {
		writer.AddSkipped(document, string(reason))
		return nil
	}
	return err
}

// addExtractedText holds neither the whole body nor the whole text in memory. After an error, such as a SkipReason, document is absent.
func (l *lineage) addExtractedText(ctx context.Context, writer *segment.Writer, document uint32, input subprocess.Document) error {
	isPartial := false
	text, closeText := l.host.config.Extractor.OpenText(ctx, input, func(err error) error {
		if isPartial = errors.Is(err, extraction.Partial); isPartial {
			return nil
		}
		return err
	})
	head, err := io.ReadAll(io.LimitReader(text, maxBufferedBodyBytes+1))
	if err == nil && len(head) > maxBufferedBodyBytes {
		err = l.addLongText(writer, document, io.MultiReader(bytes.NewReader(head), text))
	} else if err == nil {
		writer.AddBytes(document, head, "")
	}
	closeText()
	if err == nil && isPartial {
		writer.MarkPartial()
	}
	return err
}

// addLongText adds text whose postings may spill to files.
func (l *lineage) addLongText(writer *segment.Writer, document uint32, text io.Reader) error {
	// Most texts need no spill, so an unwritable directory matters only if the writer fails.
	directoryError := l.host.config.FS.MkdirAll(l.directory.GetSpillPath(), 0o700)
	if err := writer.AddDocument(document, text, ""); err != nil {
		return errors.Join(err, directoryError)
	}
	return nil
}
