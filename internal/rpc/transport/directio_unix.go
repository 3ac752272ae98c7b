//go:build unix

package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// getRawSocket returns nil unless socket is plain TCP.
func getRawSocket(socket net.Conn) syscall.RawConn {
	if tcpSocket := getPlainSocket(socket); tcpSocket != nil {
		if rawSocket, err := tcpSocket.SyscallConn(); err == nil {
			return rawSocket
		}
	}
	return nil
}

// directReader is the Read of a TCP socket, through readNonblocking.
type directReader struct {
	socket syscall.RawConn
	// readOnce is allocated once; data, readBytes and err are its argument and results.
	readOnce  func(descriptor uintptr) (isDone bool)
	data      []byte
	readBytes int
	err       error
}

// newDirectReader returns socket itself unless it is plain TCP. The result serves one Read at a time.
func newDirectReader(socket net.Conn) io.Reader {
	reader := &directReader{socket: getRawSocket(socket)}
	if reader.socket == nil {
		return socket
	}
	reader.readOnce = func(descriptor uintptr) bool {
		for {
			reader.readBytes, reader.err = readNonblocking(descriptor, reader.data)
			if !errors.Is(reader.err, syscall.EINTR) {
				return !errors.Is(reader.err, syscall.EAGAIN)
			}
		}
	}
	return reader
}

func (r *directReader) Read(data []byte) (int, error) {
	r.data = data
	err := r.socket.Read(r.readOnce)
	r.data = nil
	switch {
	case err != nil:
		return 0, err
	case r.err != nil:
		return 0, os.NewSyscallError("read", r.err)
	case r.readBytes == 0 && len(data) > 0:
		return 0, io.EOF
	}
	return r.readBytes, nil
}

// directWriter writes to a TCP socket without ever waiting for buffer space.
type directWriter struct {
	socket syscall.RawConn
	// writeOnce is allocated once; data and writtenBytes are its argument and result.
	writeOnce    func(descriptor uintptr) (isDone bool)
	data         []byte
	writtenBytes int
}

// newDirectWriter returns nil unless socket is plain TCP.
func newDirectWriter(socket net.Conn) *directWriter {
	rawSocket := getRawSocket(socket)
	if rawSocket == nil {
		return nil
	}
	writer := &directWriter{socket: rawSocket}
	writer.writeOnce = func(descriptor uintptr) bool {
		if length, err := writeNonblocking(descriptor, writer.data); err == nil {
			writer.writtenBytes = length
		}
		return true
	}
	return writer
}

// write returns the number of bytes written. An error counts as 0 bytes: the blocking write of the
// remainder then reports it.
func (w *directWriter) write(data []byte) int {
	w.data, w.writtenBytes = data, 0
	_ = w.socket.Write(w.writeOnce)
	w.data = nil
	return w.writtenBytes
}
