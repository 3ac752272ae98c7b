package node

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/slowlink"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// revocationGracePeriod lets the calls of a revoked token send their errors before their transfers are broken.
	revocationGracePeriod = 500 * time.Millisecond
	// revokedConnectionTimeout also lets interrupted transfers report their error, and a commit in progress its outcome.
	revokedConnectionTimeout = 3 * time.Second
	// maxRevokedResponseBytes fits an error, or the outcome of a commit that was in progress.
	maxRevokedResponseBytes = 16 << 10
)

// revocableExchange is the response and the request body of a token. Once the token is revoked, it transfers no more
// data, so the handler releases what it holds. It leaves the connection open, since a proxy may share it between tokens.
type revocableExchange struct {
	http.ResponseWriter
	body                 io.ReadCloser
	validity             context.Context
	revokedResponseBytes int

	mutex                sync.Mutex
	isReading, isWriting bool
}

// serveUntilRevoked runs handler, and breaks its transfers, or the connection that it upgrades, when validity ends.
// validity is nil for root without a cluster key.
func serveUntilRevoked(validity context.Context, writer http.ResponseWriter, request *http.Request, handler http.Handler) {
	if validity == nil {
		handler.ServeHTTP(writer, request)
		return
	}
	exchange := &revocableExchange{ResponseWriter: writer, body: request.Body, validity: validity}
	gracePeriod := revocationGracePeriod
	if principal, _ := auth.GetPrincipal(request.Context()); principal.IsRoot() {
		// The caller may hold the next key too, which only a new connection presents.
		gracePeriod = 0
	}
	request = request.WithContext(transport.WithConnectionLifetime(request.Context(), validity, gracePeriod))
	if request.Body != http.NoBody {
		request.Body = exchange
	}
	defer context.AfterFunc(validity, exchange.interruptTransfers)()
	handler.ServeHTTP(exchange, request)
	if exchange.revokedResponseBytes > maxRevokedResponseBytes {
		// A response without a length would otherwise look complete.
		panic(http.ErrAbortHandler)
	}
}

// interruptTransfers ends a Read or a Write that is blocked. A deadline outside them could outlast the request.
func (e *revocableExchange) interruptTransfers() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	controller, deadline := http.NewResponseController(e.ResponseWriter), time.Now().Add(revocationGracePeriod)
	if e.isReading {
		_ = controller.SetReadDeadline(deadline)
	}
	if e.isWriting {
		_ = controller.SetWriteDeadline(deadline)
	}
}

func (e *revocableExchange) setFlag(flag *bool, value bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	*flag = value
}

func (e *revocableExchange) Read(buffer []byte) (byteCount int, err error) {
	e.setFlag(&e.isReading, true)
	defer e.setFlag(&e.isReading, false)
	if e.validity.Err() == nil {
		byteCount, err = e.body.Read(buffer)
	}
	return byteCount, cmp.Or(context.Cause(e.validity), err)
}

func (e *revocableExchange) Close() error { return e.body.Close() }

// Write checks the token before each extension of the write deadline.
func (e *revocableExchange) Write(data []byte) (writtenBytes int, err error) {
	for chunk := range slices.Chunk(data, slowlink.MaxWriteBytes) {
		count, err := e.writeChunk(chunk)
		if writtenBytes += count; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

func (e *revocableExchange) writeChunk(data []byte) (int, error) {
	e.setFlag(&e.isWriting, true)
	defer e.setFlag(&e.isWriting, false)
	if e.validity.Err() != nil {
		if e.revokedResponseBytes += len(data); e.revokedResponseBytes > maxRevokedResponseBytes {
			return 0, context.Cause(e.validity)
		}
	}
	return e.ResponseWriter.Write(data)
}

// Unwrap serves http.ResponseController.
func (e *revocableExchange) Unwrap() http.ResponseWriter { return e.ResponseWriter }

// Flush implements http.Flusher.
func (e *revocableExchange) Flush() {
	e.setFlag(&e.isWriting, true)
	defer e.setFlag(&e.isWriting, false)
	_ = http.NewResponseController(e.ResponseWriter).Flush()
}
