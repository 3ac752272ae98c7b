package gateway

import (
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

const (
	// Reads that take a fresh snapshot queue while maxActiveRequests reads and commits are in progress.
	maxActiveRequests = 256
	// Once admitted, those of other nodes' shards count toward maxActiveRemoteReads instead, unless they
	// take a turn. They mostly wait for the network: 15,000 a second at 15 ms would fill the first limit.
	maxActiveRemoteReads = 1024
	maxQueuedReads       = 4096
	maxQueueDelay        = 500 * time.Millisecond

	maxAdmittedBytes = 512 << 20
	// requestOverheadBytes is charged on top of each request's size, which bounds their number.
	requestOverheadBytes = 32 << 10
)

// memoryBudget bounds the memory of the requests in progress.
type memoryBudget struct {
	admittedBytes atomic.Int64
}

// admitRequest returns Overloaded, or nil if the caller must later call releaseRequest.
func (a *memoryBudget) admitRequest(byteCount int) error {
	if a.admittedBytes.Add(int64(byteCount+requestOverheadBytes)) > maxAdmittedBytes {
		a.releaseRequest(byteCount)
		return errcode.New(errcode.Overloaded, "the gateway has %d MiB of requests in progress; retry later", maxAdmittedBytes>>20)
	}
	return nil
}

func (a *memoryBudget) releaseRequest(byteCount int) {
	a.admittedBytes.Add(-int64(byteCount + requestOverheadBytes))
}
