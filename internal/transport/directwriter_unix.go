//go:build unix

package transport

import (
	"net"
	"syscall"
)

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
	tcpSocket, ok := socket.(*net.TCPConn)
	if !ok {
		return nil
	}
	rawSocket, err := tcpSocket.SyscallConn()
	if err != nil {
		return nil
	}
	writer := &directWriter{socket: rawSocket}
	writer.writeOnce = func(descriptor uintptr) bool {
		if length, err := syscall.Write(int(descriptor), writer.data); err == nil {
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
