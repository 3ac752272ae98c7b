package s3gateway

import (
	"context"
	"fmt"
	"slices"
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

const (
	// versionRefreshInterval bounds the age of Server.knownVersion while the cluster is available.
	versionRefreshInterval = time.Second
	// minSampleInterval separates the reads of the version while requests with a body arrive.
	minSampleInterval = 50 * time.Millisecond
	// maxSampleCount outlasts the idleTimeout of a request that stalls before its handler runs, and that of a further stall.
	maxSampleCount = int(3 * idleTimeout / minSampleInterval)
)

// versionSample is the result of a read that ran from startTime to endTime.
type versionSample struct {
	startTime, endTime time.Time
	version            quire.Version
}

// refreshKnownVersionPeriodically keeps a stalled request from treating writes before its arrival as newer ones.
func (s *Server) refreshKnownVersionPeriodically(ctx context.Context) {
	var samples []versionSample
	var startTime time.Time
	for lifetime.Sleep(ctx, minSampleInterval) {
		if !s.needsSample.Swap(false) && time.Since(startTime) < versionRefreshInterval {
			continue
		}
		previous := s.knownVersion.Load()
		startTime = time.Now()
		if results, err := s.callers.root.Read(ctx, quire.Reads{}); err == nil {
			// A version that a request has stored meanwhile may be newer.
			s.knownVersion.CompareAndSwap(previous, results.Version)
			samples = append(samples[max(len(samples)-maxSampleCount, 0):], versionSample{startTime, time.Now(), results.Version})
			s.versionSamples.Store(new(samples))
		}
	}
}

// applyArrivalVersion reports the first sample after the arrival of r to its guard, unless r may have stalled by then.
func (r *request) applyArrivalVersion() {
	samples := r.server.versionSamples.Load()
	if samples == nil {
		return
	}
	index, _ := slices.BinarySearchFunc(*samples, r.arrivalTime, func(sample versionSample, target time.Time) int { return sample.startTime.Compare(target) })
	if index < len(*samples) && (*samples)[index].endTime.Sub(r.arrivalTime) <= r.server.stallThreshold {
		r.guard.ConfirmVersion((*samples)[index].version)
	}
}

func (s *Server) estimateArrival() (time.Time, quire.Version) {
	return s.pauses.EstimateArrival(s.knownVersion.Load(), s.stallThreshold)
}

// recordArrival replaces any arrivalHeader that the caller has sent.
func (s *Server) recordArrival(header *fasthttp.RequestHeader) fasthttp.RequestConfig {
	header.Del(arrivalHeader)
	arrivalTime, knownVersion := s.estimateArrival()
	header.Set(arrivalHeader, fmt.Sprint(int64(arrivalTime.Sub(processStartTime)), knownVersion))
	if header.IsPut() || header.IsPost() {
		s.needsSample.Store(true)
	}
	return fasthttp.RequestConfig{}
}

// parseArrival takes a value that recordArrival has written.
func parseArrival(value string) (arrivalTime time.Time, knownVersion uint64) {
	var offset time.Duration
	_, _ = fmt.Sscan(value, &offset, &knownVersion)
	return processStartTime.Add(offset), knownVersion
}
