package slowlink

import (
	"bufio"
	"net"
	"net/http"
	"time"
)

const (
	// ResponseTimeout ends a response whose receiver takes less than MaxWriteBytes in that time.
	ResponseTimeout = time.Minute
	// HandlerTimeout applies between writes, and must be the server's WriteTimeout. An HTTP/2 stream then always has a timer.
	// Without one, a deadline for a stream that the caller has reset starts a timer that keeps its memory.
	HandlerTimeout = 365 * 24 * time.Hour
	// streamOverheadBytes covers the goroutine and the buffers of an HTTP/2 stream.
	streamOverheadBytes = 32 << 10
	// headerOverheadBytes covers the map entry of a header.
	headerOverheadBytes = 64
)

// Response is an http.ResponseWriter whose writes have ResponseTimeout. Between writes that is suspended,
// because a deadline of HTTP/2 would also end a handler that is still working.
type Response struct {
	http.ResponseWriter
	Request    *http.Request
	Connection net.Conn
	// Budget is charged during each write of HTTP/2. HTTP/1 has one response at a time, so the limit of connections applies.
	Budget *Budget

	isHijacked bool
}

// Write implements io.Writer.
func (r *Response) Write(data []byte) (writtenBytes int, err error) {
	defer r.ChargeBudget()()
	defer r.suspendDeadline()
	return Writer{Destination: r.ResponseWriter, SetDeadline: r.getController().SetWriteDeadline, Timeout: ResponseTimeout}.Write(data)
}

// Flush implements http.Flusher.
func (r *Response) Flush() {
	r.extendDeadline()
	r.flushBuffer()
	r.suspendDeadline()
}

// Finish must follow the handler. It leaves a deadline for what the server writes afterwards.
func (r *Response) Finish() {
	if r.isHijacked {
		return
	}
	if r.extendDeadline(); r.Request.ProtoMajor >= 2 {
		// The server's own flush would wait outside the budget.
		r.flushBuffer()
	}
}

// Hijack implements http.Hijacker.
func (r *Response) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	socket, buffered, err := r.getController().Hijack()
	r.isHijacked = err == nil
	return socket, buffered, err
}

// Unwrap serves http.ResponseController.
func (r *Response) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// getController returns a controller whose errors mean that the receiver has gone, which the next write reports.
func (r *Response) getController() *http.ResponseController {
	return http.NewResponseController(r.ResponseWriter)
}

func (r *Response) extendDeadline() {
	_ = r.getController().SetWriteDeadline(time.Now().Add(ResponseTimeout))
}

func (r *Response) suspendDeadline() {
	_ = r.getController().SetWriteDeadline(time.Now().Add(HandlerTimeout))
}

func (r *Response) flushBuffer() {
	defer r.ChargeBudget()()
	_ = r.getController().Flush()
}

// ChargeBudget counts the memory of the request until release is called.
func (r *Response) ChargeBudget() (release func()) {
	if r.Request.ProtoMajor < 2 {
		return func() {}
	}
	// An error message may repeat the path.
	byteCount := streamOverheadBytes + 4*len(r.Request.RequestURI) + len(r.Request.Host) + len(r.Request.Method)
	for name, values := range r.Request.Header {
		for _, value := range values {
			byteCount += headerOverheadBytes + len(name) + len(value)
		}
	}
	budget := r.Budget
	element := budget.addWrite(&pendingWrite{connection: r.Connection, byteCount: int64(byteCount), startTime: time.Now()})
	return func() { budget.removeWrite(element) }
}
