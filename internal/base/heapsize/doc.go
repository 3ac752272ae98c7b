// Package heapsize finds the process's memory limit, of which every budget is a fraction.
//
// It also sets the garbage collector's target in a process whose live heap is small beside
// its allocation rate. Requests are slower while the collector marks, so the share of the time in
// which it does must be small beside the 1% that p99 ignores. See journal/heap.md.
package heapsize
