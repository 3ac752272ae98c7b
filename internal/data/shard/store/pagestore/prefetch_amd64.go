package pagestore

import "unsafe"

// prefetchMemory starts to load length bytes into the CPU cache, and does not wait for them. It
// never faults, so the memory may have been freed.
//
//go:noescape
func prefetchMemory(start unsafe.Pointer, length int)
