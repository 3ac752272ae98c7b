package s3gateway

import (
	"crypto/sha256"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/palisade-docs/quire/internal/rpc/latewrite"
)

const (
	// chunkedLength is the content length of a body with Transfer-Encoding: chunked.
	chunkedLength = -1
	// discardTimeout bounds reading the body of a refused request. A client that is still sending
	// when the connection closes reports a reset instead of the error.
	discardTimeout = 2 * time.Second
	// maxFramingBytes bounds the chunk headers and the trailer around one read of a streaming payload.
	maxFramingBytes = 64 << 10
	// trailerSignatureBytes is the length of what follows the checksum of a signed trailer.
	trailerSignatureBytes = len("\r\nx-amz-trailer-signature:") + 2*sha256.Size + len("\r\n\r\n")
)

var (
	errIncompleteBody error = s3err.GetAPIError(s3err.ErrIncompleteBody)
	errHTTPTrailer          = newInvalidArgumentError("An HTTP trailer is not supported. Send its fields as headers, or a checksum in an aws-chunked payload.")
)

// wireReader reads the HTTP body under the idle timeout. Its errors are io.EOF or S3 errors, and are permanent.
type wireReader struct {
	source     *http.Request
	connection net.Conn
	// remainingBytes is negative for a chunked body.
	remainingBytes int64
	// isAwaitingContinue is set while the caller waits for status 100, which the first read sends.
	isAwaitingContinue bool
	// deadline, if set, replaces the idle timeout.
	deadline time.Time
	err      error
}

func newWireReader(source *http.Request) wireReader {
	reader := wireReader{source: source, connection: latewrite.GetConnection(source.Context()), remainingBytes: source.ContentLength}
	if source.ContentLength == 0 {
		reader.err = io.EOF
	} else {
		// net/http refuses every other expectation.
		reader.isAwaitingContinue = source.Header.Get("Expect") != ""
	}
	return reader
}

// hasFraming reports whether the request has Content-Length or chunked encoding.
func (w *wireReader) hasFraming() bool {
	return w.source.ContentLength != 0 || w.source.Header.Get("Content-Length") != ""
}

func (w *wireReader) Read(buffer []byte) (int, error) {
	if w.err != nil {
		return 0, w.err
	}
	deadline := w.deadline
	if deadline.IsZero() {
		deadline = time.Now().Add(idleTimeout)
	}
	_ = w.connection.SetReadDeadline(deadline)
	w.isAwaitingContinue = false
	count, err := w.source.Body.Read(buffer)
	switch w.remainingBytes -= int64(count); {
	case err != nil && hasTrailer(w.source):
		w.err = errHTTPTrailer
	case errors.Is(err, io.EOF):
		w.err = io.EOF
	case errors.Is(err, os.ErrDeadlineExceeded):
		w.err = newError(http.StatusBadRequest, "RequestTimeout", "No byte of the body arrived for %v.", idleTimeout)
	case err != nil:
		w.err = errIncompleteBody
	}
	return count, w.err
}

// hasTrailer ignores the fields that source has declared and not sent.
func hasTrailer(source *http.Request) bool {
	for _, values := range source.Trailer {
		if len(values) > 0 {
			return true
		}
	}
	return false
}

// discardRemainder reads the rest of the body, and reports whether the connection can be reused.
func (w *wireReader) discardRemainder() bool {
	if w.err == nil {
		w.deadline = time.Now().Add(discardTimeout)
		_, _ = io.Copy(io.Discard, w)
	}
	return errors.Is(w.err, io.EOF)
}

// framingReader feeds versitygw's decoders of streaming payloads. It never returns io.EOF, because
// the signed decoder would then accept a payload without its final chunk, and leave the signature
// of the chunk before it unverified. The budget exists because a trailer is buffered without a limit.
type framingReader struct {
	wire             *wireReader
	budgetBytes      int
	hasSignedTrailer bool
}

func (f *framingReader) Read(buffer []byte) (int, error) {
	if f.budgetBytes <= 0 {
		return 0, s3err.GetAPIError(s3err.ErrMalformedTrailer)
	}
	count, err := f.wire.Read(buffer)
	f.budgetBytes -= count
	// minio-go ends the checksum with a line feed, which the decoder would take for a part of it.
	index := int64(count) + f.wire.remainingBytes - int64(trailerSignatureBytes) - 1
	if f.hasSignedTrailer && f.wire.remainingBytes >= 0 && index >= 0 && index < int64(count) && buffer[index] == '\n' {
		return len(slices.Delete(buffer[:count], int(index), int(index)+1)), nil
	}
	switch {
	case count > 0:
		return count, nil
	case errors.Is(err, io.EOF):
		return 0, errIncompleteBody
	}
	return 0, err
}

// decodedReader reads a streaming payload. Its errors are all S3 errors.
type decodedReader struct {
	decoder io.Reader
	framing *framingReader
	err     error
}

func (d *decodedReader) Read(buffer []byte) (count int, err error) {
	defer func() {
		// The signed decoder panics on a negative chunk size.
		if recover() != nil {
			count, err, d.err = 0, errIncompleteBody, errIncompleteBody
		}
	}()
	d.framing.budgetBytes = len(buffer) + maxFramingBytes
	for count == 0 && d.err == nil && len(buffer) > 0 {
		count, d.err = d.decoder.Read(buffer)
	}
	// The decoder may stop before the last HTTP chunk.
	if wire := d.framing.wire; errors.Is(d.err, io.EOF) && !wire.discardRemainder() && errors.Is(wire.err, errHTTPTrailer) {
		d.err = wire.err
	}
	return count, d.err
}
