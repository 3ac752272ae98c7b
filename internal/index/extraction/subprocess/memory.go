package subprocess

import (
	"bytes"
	"context"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/index/extraction/spillmemory"
)

// No limit of a document follows the node's memory, since nodes would then give it different statuses.
// The memory determines how many run at a time, how much of them spills to files, and how much garbage the child keeps.
const (
	// The bodies in the child total at most the node's memory divided by bodyMemoryDivisor, apart from one larger body.
	bodyMemoryDivisor = 16
	// The child's soft heap limit is the node's memory divided by heapMemoryDivisor. Compiling PDFium needs minHeapBytes.
	heapMemoryDivisor = 4
	minHeapBytes      = 128 << 20
	// Bodies, their decoded copies and PDFium's memory spill above the node's memory divided by bufferMemoryDivisor.
	bufferMemoryDivisor = 8
	// If they cannot spill, an extraction fails above the node's memory divided by unspilledMemoryDivisor, and is retried.
	unspilledMemoryDivisor = 2

	memoryPollInterval = 20 * time.Millisecond
)

// The parent passes the child's spillmemory.Policy in these environment variables.
const (
	spillDirectoryVariable = "EXTRACTION_SPILL_DIRECTORY"
	spillThresholdVariable = "EXTRACTION_SPILL_THRESHOLD"
)

func getSpillPolicy() spillmemory.Policy {
	thresholdBytes, _ := strconv.ParseInt(os.Getenv(spillThresholdVariable), 10, 64) // 0 disables the limit.
	return spillmemory.Policy{
		Directory: os.Getenv(spillDirectoryVariable), MaxAnonymousBytes: thresholdBytes,
		MaxUnspilledBytes: thresholdBytes * (bufferMemoryDivisor / unspilledMemoryDivisor),
	}
}

// addRetryAllowance raises MaxUnspilledBytes by the limit of the bodies, which the documents that wait for a retry still hold.
func addRetryAllowance(ctx context.Context) context.Context {
	policy := spillmemory.GetPolicy(ctx)
	policy.MaxUnspilledBytes += policy.MaxUnspilledBytes / (bodyMemoryDivisor / unspilledMemoryDivisor)
	return spillmemory.WithPolicy(ctx, policy)
}

// copyingWriter passes only copies to output. A canceled HTTP/2 stream may read its last write after its buffer is unmapped.
type copyingWriter struct {
	output io.Writer
	buffer [32 << 10]byte
}

func (w *copyingWriter) Write(data []byte) (int, error) {
	// The anonymous structs hide WriteTo and ReadFrom, which would bypass the buffer.
	byteCount, err := io.CopyBuffer(struct{ io.Writer }{w.output}, struct{ io.Reader }{bytes.NewReader(data)}, w.buffer[:])
	return int(byteCount), err
}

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
