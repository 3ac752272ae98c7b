//go:build !linux

package heapsize

func collapseHeap(uintptr, int64) {}
