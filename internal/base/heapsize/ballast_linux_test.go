package heapsize

import (
	"fmt"
	"os"
	"runtime"
	"runtime/metrics"
	"testing"
)

func readResidentBytes(t *testing.T) int {
	t.Helper()
	var mappedPageCount, residentPageCount int
	text, err := os.ReadFile("/proc/self/statm")
	if err == nil {
		_, err = fmt.Sscan(string(text), &mappedPageCount, &residentPageCount)
	}
	if err != nil {
		t.Fatal(err)
	}
	return residentPageCount * os.Getpagesize()
}

// A new release of Go may change either property.
func TestBallastCountsAsMarkingWorkAndIsNotResident(t *testing.T) {
	const ballastBytes, advisedBytes, maxGrowthBytes = 256 << 20, 512 << 20, 100 << 20
	initialBytes := readResidentBytes(t)
	allocateBallast(ballastBytes)
	defer allocateBallast(0)
	adviseHugePages(advisedBytes)
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/scan/heap:bytes"}, {Name: "/gc/stack/starting-size:bytes"}}
	metrics.Read(samples)
	if scannedBytes := samples[0].Value.Uint64(); scannedBytes < ballastBytes {
		t.Errorf("the collector counts %d scanned bytes, expected at least %d", scannedBytes, ballastBytes)
	}
	if startingBytes := samples[1].Value.Uint64(); startingBytes > 32<<10 {
		t.Errorf("new goroutines get stacks of %d bytes", startingBytes)
	}
	if growthBytes := readResidentBytes(t) - initialBytes; growthBytes > maxGrowthBytes {
		t.Errorf("resident memory grew by %d bytes, expected at most %d", growthBytes, maxGrowthBytes)
	}
}
