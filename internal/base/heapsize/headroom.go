package heapsize

// MeasureFreeBytes returns by how much the live heap may grow until the collector can no longer hold its soft limit.
// The result dates from the last collection, and may be negative.
func MeasureFreeBytes() int64 {
	return GetMemoryLimit()/16*heapLimitSixteenths - int64(readHeapSample().liveBytes) + getBallastBytes()
}
