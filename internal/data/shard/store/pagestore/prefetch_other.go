//go:build !amd64

package pagestore

import "unsafe"

// prefetchMemory does nothing: it is a hint that only amd64 implements.
func prefetchMemory(unsafe.Pointer, int) {}
