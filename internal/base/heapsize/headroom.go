package heapsize

import "runtime/metrics"

// MeasureFreeBytes returns by how much the live heap may grow until the collector can no longer hold its soft limit.
// The result dates from the last collection, and may be negative.
func MeasureFreeBytes() int64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return GetMemoryLimit()/16*heapLimitSixteenths - int64(samples[0].Value.Uint64()) + int64(len(ballast))
}
