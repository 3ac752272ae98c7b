// Package slowlink writes responses under a timeout that only a stalled receiver reaches, and bounds the memory of those that wait.
package slowlink

import (
	"io"
	"net"
	"syscall"
	"time"
)

const (
	// MaxWriteBytes is how much a receiver must take within Writer.Timeout.
	MaxWriteBytes  = 32 << 10
	maxUnsentBytes = 64 << 10
)

// Writer extends a write deadline while its writes make progress.
type Writer struct {
	Destination io.Writer
	SetDeadline func(time.Time) error
	Timeout     time.Duration
}

// Write implements io.Writer.
func (w Writer) Write(data []byte) (writtenBytes int, err error) {
	for writtenBytes < len(data) && err == nil {
		// The write reports a closed connection.
		_ = w.SetDeadline(time.Now().Add(w.Timeout))
		var count int
		count, err = w.Destination.Write(data[writtenBytes:min(len(data), writtenBytes+MaxWriteBytes)])
		writtenBytes += count
	}
	return writtenBytes, err
}

// LimitUnsentBytes makes the writes to a TCP connection follow the receiver's progress. Otherwise the kernel
// wakes a writer only once a third of a send buffer of megabytes is free. Other connections, and nil, are ignored.
func LimitUnsentBytes(connection net.Conn) {
	switch typed := connection.(type) {
	case syscall.Conn:
		if raw, err := typed.SyscallConn(); err == nil {
			_ = raw.Control(setUnsentLimit)
		}
	case interface{ NetConn() net.Conn }:
		LimitUnsentBytes(typed.NetConn())
	}
}
