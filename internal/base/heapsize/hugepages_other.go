//go:build !linux

package heapsize

func adviseHugePages(int64) {}
