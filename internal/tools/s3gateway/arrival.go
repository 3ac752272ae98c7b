package s3gateway

import (
	"context"
	"fmt"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// arrivalHeader passes the time and the known version at the arrival of a request's header to its handler.
// The HTTP server first waits for the start of the body, and a request may stall there.
const arrivalHeader = "Quire-Arrival"

// processStartTime is the origin of the monotonic times in arrivalHeader.
var processStartTime = time.Now()

// versionRefreshInterval bounds the age of Server.knownVersion while the cluster is available.
const versionRefreshInterval = time.Second

// refreshKnownVersionPeriodically keeps a stalled request from treating writes long before its arrival as newer ones.
func (s *Server) refreshKnownVersionPeriodically(ctx context.Context) {
	for lifetime.Sleep(ctx, versionRefreshInterval) {
		previous := s.knownVersion.Load()
		if results, err := s.callers.root.Read(ctx, quire.Reads{}); err == nil {
			// A version that a request has stored meanwhile may be newer.
			s.knownVersion.CompareAndSwap(previous, results.Version)
		}
	}
}

// recordArrival replaces any arrivalHeader that the caller has sent.
func (s *Server) recordArrival(header *fasthttp.RequestHeader) fasthttp.RequestConfig {
	header.Del(arrivalHeader)
	header.Set(arrivalHeader, fmt.Sprint(int64(time.Since(processStartTime)), s.knownVersion.Load()))
	return fasthttp.RequestConfig{}
}

// parseArrival takes a value that recordArrival has written.
func parseArrival(value string) (arrivalTime time.Time, knownVersion uint64) {
	var offset time.Duration
	_, _ = fmt.Sscan(value, &offset, &knownVersion)
	return processStartTime.Add(offset), knownVersion
}
