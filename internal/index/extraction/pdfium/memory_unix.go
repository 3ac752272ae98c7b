//go:build unix

package pdfium

import "golang.org/x/sys/unix"

// reserveMemory maps address space outside the Go heap. Only the pages that are used become resident,
// growth copies nothing, and an instance triggers no garbage collection.
func reserveMemory(byteCount int) ([]byte, error) {
	return unix.Mmap(-1, 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
}

// releaseMemory ignores the error, which only an empty slice causes.
func releaseMemory(reserved []byte) { _ = unix.Munmap(reserved) }
