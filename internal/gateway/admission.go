package gateway

import (
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/errcode"
)

const (
	maxAdmittedBytes = 512 << 20
	// requestOverheadBytes is charged on top of each request's size, which bounds their number.
	requestOverheadBytes = 32 << 10
)

// admission bounds the memory of the requests in progress.
type admission struct {
	admittedBytes atomic.Int64
}

// admitRequest returns Overloaded, or nil if the caller must later call releaseRequest.
func (a *admission) admitRequest(byteCount int) error {
	if a.admittedBytes.Add(int64(byteCount+requestOverheadBytes)) > maxAdmittedBytes {
		a.releaseRequest(byteCount)
		return errcode.New(errcode.Overloaded, "the gateway has %d MiB of requests in progress; retry later", maxAdmittedBytes>>20)
	}
	return nil
}

func (a *admission) releaseRequest(byteCount int) {
	a.admittedBytes.Add(-int64(byteCount + requestOverheadBytes))
}
