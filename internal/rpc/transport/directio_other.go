//go:build !unix

package transport

import (
	"io"
	"net"
)

func newDirectReader(socket net.Conn) io.Reader { return socket }

// directWriter is unavailable on this platform, so the writer goroutine writes every frame.
type directWriter struct{}

func newDirectWriter(net.Conn) *directWriter { return nil }

func (*directWriter) write([]byte) int { return 0 }
