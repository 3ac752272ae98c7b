//go:build !linux && !darwin

package latewrite

import "golang.org/x/sys/unix"

// isPeerClosed reports whether the next read of the socket descriptor would find its end or a reset.
func isPeerClosed(descriptor int) bool {
	byteCount, _, err := unix.Recvfrom(descriptor, make([]byte, 1), unix.MSG_PEEK)
	return err == nil && byteCount == 0 || err == unix.ECONNRESET
}
