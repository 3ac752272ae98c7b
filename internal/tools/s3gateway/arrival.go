package s3gateway

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	// versionRefreshInterval bounds the age of Server.knownVersion while the cluster is available.
	versionRefreshInterval = time.Second
	// minSampleInterval separates the reads of the version while requests with a body arrive.
	minSampleInterval = 50 * time.Millisecond
	// maxSampleCount outlasts the idleTimeout of a request whose body stalls, and that of a further stall.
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

// findVersionSample returns the first sample that began at startTime or later, or nil.
func (s *Server) findVersionSample(startTime time.Time) *versionSample {
	samples := s.versionSamples.Load()
	if samples == nil {
		return nil
	}
	index, _ := slices.BinarySearchFunc(*samples, startTime, func(sample versionSample, target time.Time) int { return sample.startTime.Compare(target) })
	if index == len(*samples) {
		return nil
	}
	return &(*samples)[index]
}

// applyArrivalVersion reports the first sample after the arrival of r to its guard, unless r may have stalled by then.
func (r *request) applyArrivalVersion() {
	if sample := r.server.findVersionSample(r.arrivalTime); sample != nil && sample.endTime.Sub(r.arrivalTime) <= r.server.stallThreshold {
		r.guard.ConfirmVersion(sample.version)
	}
}

func (s *Server) estimateArrival() (time.Time, quire.Version) {
	return s.pauses.EstimateArrival(s.knownVersion.Load(), s.stallThreshold)
}
