package s3gateway

import (
	"encoding/xml"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/slowlink"
)

const (
	xmlContentType = "application/xml"
	// A caller that reads a document of over maxUnreservedResponseBytes keeps its reservation meanwhile.
	maxUnreservedResponseBytes = 32 << 10
)

// response is what writeResponse sends after the operation has returned.
type response struct {
	writer   http.ResponseWriter
	status   int
	document []byte
	// stream, if set, replaces document. streamSize may be chunkedLength.
	stream     io.ReadCloser
	streamSize int64
}

// setHeader sets a response header, unless value is empty. It keeps the case of name.
func (r *request) setHeader(name, value string) {
	if value != "" {
		r.response.writer.Header()[name] = []string{value}
	}
}

// addHeader keeps the case of name, because SDKs take the names of metadata from the headers.
func (r *request) addHeader(name, value string) {
	header := r.response.writer.Header()
	header[name] = append(header[name], value)
}

func (r *request) closeAfterResponse() { r.setHeader("Connection", "close") }

func (r *request) sendXML(document any) error {
	encoded, err := xml.Marshal(document)
	if err != nil {
		return err
	}
	r.sendDocument(append([]byte(xml.Header), encoded...))
	return nil
}

// sendDocument takes ownership of the XML document encoded.
func (r *request) sendDocument(encoded []byte) {
	r.setHeader("Content-Type", xmlContentType)
	r.setHeader("Content-Length", strconv.Itoa(len(encoded)))
	r.response.document = encoded
}

// sendStream takes ownership of source. size is chunkedLength if it is unknown.
func (r *request) sendStream(source io.ReadCloser, size int64) {
	if size != chunkedLength {
		r.setHeader("Content-Length", strconv.FormatInt(size, 10))
	}
	r.response.stream, r.response.streamSize = source, size
}

// writeResponse consumes the body of the request or closes the connection, and sends r.response.
func (r *request) writeResponse() error {
	if r.wire.isAwaitingContinue {
		// A read before the response would request the body. The caller may have begun to send it anyway.
		r.closeAfterResponse()
		defer r.wire.discardRemainder()
	} else if !r.wire.discardRemainder() {
		r.closeAfterResponse()
	}
	// A failure recurs in the write.
	_ = r.wire.connection.SetWriteDeadline(time.Now().Add(idleTimeout))
	r.response.writer.WriteHeader(r.response.status)
	if err := r.writeBody(); err != nil {
		return err
	}
	return http.NewResponseController(r.response.writer).Flush()
}

func (r *request) writeBody() (err error) {
	destination := slowlink.Writer{Destination: bodyWriter{r}, SetDeadline: r.wire.connection.SetWriteDeadline, Timeout: idleTimeout}
	if stream := r.response.stream; stream != nil {
		defer stream.Close()
		slowlink.LimitUnsentBytes(r.wire.connection)
		_, err = io.Copy(destination, stream)
		return err
	}
	if len(r.response.document) <= maxUnreservedResponseBytes {
		r.resources.releaseAll()
	}
	if r.response.status != http.StatusNotModified {
		_, err = destination.Write(r.response.document)
	}
	return err
}

// bodyWriter writes the body of a response.
type bodyWriter struct{ request *request }

// checkToken fails once the caller's token is revoked, if the body is an object, which may have been read far ahead.
func (w bodyWriter) checkToken() error {
	if _, isObjectBody := w.request.response.stream.(*quire.BodyReader); !isObjectBody {
		return nil
	}
	return w.request.server.callers.checkRevocation(w.request.resources.caller)
}

// Write implements io.Writer.
func (w bodyWriter) Write(data []byte) (int, error) {
	r := w.request
	if err := w.checkToken(); err != nil {
		return 0, err
	}
	count, err := r.response.writer.Write(data)
	if err == nil && r.response.streamSize == chunkedLength {
		err = http.NewResponseController(r.response.writer).Flush()
	}
	return count, err
}
