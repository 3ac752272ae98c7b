package subprocess

import (
	"context"
	"os"
	"time"

	"github.com/prometheus/procfs"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// No limit of a document follows the node's memory, since nodes would then give it different statuses.
// The memory determines how many run at a time, and how much garbage the child keeps.
const (
	// The bodies in the child total at most the node's memory divided by bodyMemoryDivisor, apart from one larger body.
	bodyMemoryDivisor = 16
	// A body is large above that total divided by largeBodyDivisor. Eight small ones leave room for any other.
	largeBodyDivisor = 32
	// The child's soft heap limit is the node's memory divided by heapMemoryDivisor. Compiling PDFium needs minHeapBytes.
	heapMemoryDivisor = 4
	minHeapBytes      = 320 << 20

	memoryPollInterval = 20 * time.Millisecond
)

// getAnonymousBytes returns the resident memory that the kernel cannot drop. It returns 0 on a system without procfs.
func getAnonymousBytes(processID int) int64 {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus()
	return int64(status.RssAnon)
}

// waitForMemoryExhaustion returns true once child and this process exceed maxBytes together, and false when ctx ends.
func waitForMemoryExhaustion(ctx context.Context, child *os.Process, maxBytes int64) bool {
	for lifetime.Sleep(ctx, memoryPollInterval) {
		if getAnonymousBytes(child.Pid)+getAnonymousBytes(os.Getpid()) > maxBytes {
			return true
		}
	}
	return false
}
