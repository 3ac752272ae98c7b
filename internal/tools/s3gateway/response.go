package s3gateway

import (
	"bytes"
	"context"
	"encoding/xml"
	"io"
	"net"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/slowlink"
)

// responseStream is a response body that outlives its handler, and so owns the request's resources.
type responseStream struct {
	source     io.ReadCloser
	connection net.Conn
	resources  resources
}

// sendStream takes ownership of source. A negative size is unknown.
func (r *request) sendStream(source io.ReadCloser, size int64) {
	slowlink.LimitUnsentBytes(r.wire.connection)
	stream := &responseStream{source: source, connection: r.wire.connection, resources: r.resources}
	r.resources = resources{server: r.server}
	r.exchange.Response().SetBodyStream(stream, int(size))
}

// Read implements io.Reader.
func (s *responseStream) Read(buffer []byte) (int, error) {
	if err := s.checkToken(); err != nil {
		return 0, err
	}
	count, err := s.source.Read(buffer)
	_ = s.connection.SetWriteDeadline(time.Now().Add(idleTimeout))
	return count, err
}

// WriteTo implements io.WriterTo, so that a source that implements it too is not copied.
func (s *responseStream) WriteTo(writer io.Writer) (int64, error) {
	return io.Copy(slowlink.Writer{Destination: checkedWriter{writer, s}, SetDeadline: s.connection.SetWriteDeadline, Timeout: idleTimeout}, s.source)
}

// checkToken fails once the caller's token is revoked, if source is a body, which may have been read far ahead.
func (s *responseStream) checkToken() error {
	if _, isObjectBody := s.source.(*quire.BodyReader); !isObjectBody {
		return nil
	}
	return s.resources.server.callers.checkRevocation(s.resources.caller)
}

// checkedWriter calls checkToken before each write.
type checkedWriter struct {
	destination io.Writer
	stream      *responseStream
}

func (w checkedWriter) Write(data []byte) (int, error) {
	if err := w.stream.checkToken(); err != nil {
		return 0, err
	}
	return w.destination.Write(data)
}

// Close implements io.Closer.
func (s *responseStream) Close() error {
	defer s.resources.releaseAll()
	return s.source.Close()
}

// pendingResult is the body of a response whose operation is still running. Closing done publishes
// document and err.
type pendingResult struct {
	request  *request
	cancel   context.CancelFunc
	done     chan struct{}
	document any
	err      error
	// encoded is nil until the result has been read.
	encoded *bytes.Reader
}

// sendSlowResult answers with the result of operation, which must not use r.exchange. If that takes
// long, it does as S3 does: it sends status 200 and whitespace until the result or the error follows.
func (r *request) sendSlowResult(operation func() (document any, err error)) error {
	result := &pendingResult{request: r, done: make(chan struct{})}
	r.ctx, result.cancel = context.WithCancel(r.ctx)
	go func() {
		defer close(result.done)
		result.document, result.err = operation()
	}()
	if !result.waitUntilDone() {
		r.exchange.Response().Header.SetContentType(xmlContentType)
		r.sendStream(struct {
			io.Reader
			io.Closer
		}{io.MultiReader(bytes.NewReader([]byte(xml.Header)), result), result}, -1)
		return nil
	}
	result.cancel()
	if result.err != nil {
		return result.err
	}
	return r.sendXML(result.document)
}

// waitUntilDone returns false after one heartbeat interval.
func (p *pendingResult) waitUntilDone() bool {
	select {
	case <-p.done:
		return true
	case <-time.After(p.request.server.heartbeatInterval):
		return false
	}
}

// Read implements io.Reader.
func (p *pendingResult) Read(buffer []byte) (int, error) {
	if p.encoded == nil {
		if !p.waitUntilDone() {
			return copy(buffer, " "), nil
		}
		var encoded []byte
		if p.err == nil {
			encoded, p.err = xml.Marshal(p.document)
		}
		if p.err != nil {
			encoded = bytes.TrimPrefix(p.request.convertError(p.err).XMLBody(p.request.id, ""), []byte(xml.Header))
		}
		p.encoded = bytes.NewReader(encoded)
	}
	return p.encoded.Read(buffer)
}

// Close cancels the operation and waits for it.
func (p *pendingResult) Close() error {
	p.cancel()
	<-p.done
	return nil
}
