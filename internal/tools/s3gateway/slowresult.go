package s3gateway

import (
	"bytes"
	"context"
	"encoding/xml"
	"io"
	"time"
)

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

// sendSlowResult answers with the result of operation, which must not use r.head or r.response. If that takes
// long, it does as S3 does: it sends status 200 and whitespace until the result or the error follows.
func (r *request) sendSlowResult(operation func() (document any, err error)) error {
	result := &pendingResult{request: r, done: make(chan struct{})}
	r.ctx, result.cancel = context.WithCancel(r.ctx)
	go func() {
		defer close(result.done)
		result.document, result.err = operation()
	}()
	if !result.waitUntilDone() {
		r.setHeader("Content-Type", xmlContentType)
		r.sendStream(struct {
			io.Reader
			io.Closer
		}{io.MultiReader(bytes.NewReader([]byte(xml.Header)), result), result}, chunkedLength)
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
