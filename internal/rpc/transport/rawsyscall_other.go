//go:build unix && (!linux || race)

package transport

import "syscall"

// The race detector learns of the order between a write and its read from these two functions.

func readNonblocking(descriptor uintptr, data []byte) (int, error) {
	return syscall.Read(int(descriptor), data)
}

func writeNonblocking(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}
