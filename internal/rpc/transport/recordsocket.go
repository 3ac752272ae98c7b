package transport

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"sync"
)

// maxUnsentRecordBytes holds the remainder of a direct write, the next write, and TLS's own replies.
const maxUnsentRecordBytes = 4 * maxWriteBytes

// recordSocket lies under a tls.Conn. Once a sendQueue has taken it over, it collects the encrypted
// records instead of writing them. A write to the tls.Conn then cannot block, and its records share
// one system call. A nil recordSocket has no unsent records.
type recordSocket struct {
	net.Conn
	// The tls.Conn serializes the reads.
	reader io.Reader
	// recorder may be nil.
	recorder ReadRecorder

	mutex        sync.Mutex
	isCollecting bool
	// unsent is nil while no record awaits its write.
	unsent *buffer
}

func newRecordSocket(socket net.Conn) *recordSocket {
	created := &recordSocket{Conn: socket, reader: newDirectReader(socket)}
	if created.reader != socket {
		created.recorder, _ = socket.(ReadRecorder)
	}
	return created
}

// ReadRecorder is a DirectSocketProvider that learns of the TLS records which are read without its Read method.
type ReadRecorder interface{ RecordRead(byteCount int) }

func (s *recordSocket) Read(data []byte) (int, error) {
	byteCount, err := s.reader.Read(data)
	if s.recorder != nil {
		s.recorder.RecordRead(byteCount)
	}
	return byteCount, err
}

type recordListener struct{ net.Listener }

// WrapTLSListener returns the listener on which to serve TLS. It saves a Server's connections
// system calls and goroutine handoffs, and leaves other connections unchanged.
func WrapTLSListener(listener net.Listener) net.Listener { return recordListener{listener} }

func (l recordListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newRecordSocket(socket), nil
}

// collectRecords returns the recordSocket under socket, or nil if it has none.
func collectRecords(socket net.Conn) *recordSocket {
	tlsSocket, isTLS := socket.(*tls.Conn)
	if !isTLS {
		return nil
	}
	records, isWrapped := tlsSocket.NetConn().(*recordSocket)
	if isWrapped {
		records.mutex.Lock()
		defer records.mutex.Unlock()
		records.isCollecting = true
	}
	return records
}

// NetConn returns the wrapped connection, as the method of tls.Conn does.
func (s *recordSocket) NetConn() net.Conn { return s.Conn }

func (s *recordSocket) Write(record []byte) (int, error) {
	s.mutex.Lock()
	if !s.isCollecting {
		s.mutex.Unlock()
		return s.Conn.Write(record)
	}
	defer s.mutex.Unlock()
	if s.unsent == nil {
		s.unsent = acquireBuffer(len(record))
	}
	length := len(s.unsent.data) + len(record)
	if length > maxUnsentRecordBytes {
		return 0, fmt.Errorf("%d bytes of TLS records are unsent; the limit is %d", length, maxUnsentRecordBytes)
	}
	if previous := s.unsent; length > cap(previous.data) {
		s.unsent = acquireBuffer(min(4*length, maxUnsentRecordBytes))
		s.unsent.data = append(s.unsent.data, previous.data[previous.writtenBytes:]...)
		releaseBuffer(previous)
	}
	s.unsent.data = append(s.unsent.data, record...)
	return len(record), nil
}

// writeDirect writes what direct accepts without blocking.
func (s *recordSocket) writeDirect(direct *directWriter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unsent == nil {
		return
	}
	if s.unsent.writtenBytes += direct.write(s.unsent.data[s.unsent.writtenBytes:]); s.unsent.writtenBytes == len(s.unsent.data) {
		releaseBuffer(s.unsent)
		s.unsent = nil
	}
}

func (s *recordSocket) hasUnsentRecords() bool {
	if s == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unsent != nil
}

// flushRecords writes the collected records. It must not run concurrently with itself or writeDirect.
func (s *recordSocket) flushRecords(queue *sendQueue) error {
	if s == nil {
		return nil
	}
	s.mutex.Lock()
	unsent := s.unsent
	s.unsent = nil
	s.mutex.Unlock()
	if unsent == nil {
		return nil
	}
	defer releaseBuffer(unsent)
	return queue.writeVector(s.Conn, &net.Buffers{unsent.data[unsent.writtenBytes:]})
}
