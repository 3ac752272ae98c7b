package subprocess

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"

	"github.com/palisade-docs/quire/internal/index/extraction"
	"github.com/palisade-docs/quire/internal/index/extraction/spillmemory"
)

const (
	versionHeader = "Extraction-Version"
	variantHeader = "Extraction-Variant"
	reasonTrailer = "Skip-Reason"
	errorTrailer  = "Extraction-Error"
)

// Serve is the child's side. It answers requests until input ends.
func Serve(input io.Reader, output io.Writer) {
	server := http.Server{Protocols: getProtocols(), Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header()["Trailer"] = []string{reasonTrailer, errorTrailer}
		response.WriteHeader(http.StatusOK)
		var reason extraction.SkipReason
		if err := extractRequest(response, request); errors.As(err, &reason) {
			response.Header().Set(reasonTrailer, string(reason))
		} else if err != nil {
			response.Header().Set(errorTrailer, strconv.QuoteToASCII(err.Error()))
		}
	})}
	_ = server.Serve(&streamListener{streamConn: newStreamConn(input, output)}) // The only error is the end of input.
}

func getProtocols() *http.Protocols {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	return &protocols
}

func extractRequest(output io.Writer, request *http.Request) error {
	if request.Header.Get(versionHeader) != extraction.Version {
		return errors.New("the executable was replaced by one with another extraction version; restart the node")
	}
	var variant extraction.Variant
	if err := json.Unmarshal([]byte(request.Header.Get(variantHeader)), &variant); err != nil {
		return err
	}
	ctx := spillmemory.WithPolicy(request.Context(), getSpillPolicy())
	return Document{Body: request.Body, Size: uint64(max(0, request.ContentLength)), Variant: variant}.writeText(ctx, &copyingWriter{output: output})
}

// streamConn is a connection over two streams. The embedded Conn only supplies the other methods.
type streamConn struct {
	net.Conn
	input  io.Reader
	output io.Writer
}

func newStreamConn(input io.Reader, output io.Writer) *streamConn {
	placeholder, _ := net.Pipe()
	return &streamConn{placeholder, input, output}
}

func (c *streamConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

func (c *streamConn) Write(data []byte) (int, error) { return c.output.Write(data) }

// streamListener accepts one connection, and fails once that is closed.
type streamListener struct {
	*streamConn
	isAccepted bool
}

func (l *streamListener) Accept() (net.Conn, error) {
	if !l.isAccepted {
		l.isAccepted = true
		return l.streamConn, nil
	}
	_, err := l.Conn.Read(nil) // Nothing writes to the placeholder, so this waits for Close.
	return nil, err
}

func (l *streamListener) Addr() net.Addr { return l.LocalAddr() }
