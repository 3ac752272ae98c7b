package transaction

import (
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	// observationInterval limits how often concurrent calls write the tracker.
	observationInterval = 100 * time.Millisecond
	// maxRecentVersionAge is the age up to which a version serves as the snapshot of a blind write.
	maxRecentVersionAge = 2 * time.Second
	// olderObservationInterval is the period at which the older observation is replaced.
	olderObservationInterval = 10 * time.Second
)

// versionObservation states that no version from version on was superseded before time. The windows
// of the cluster count from the moment at which a snapshot is superseded.
type versionObservation struct {
	version keyspace.Version
	time    time.Time
	// latestVersion is the highest version seen while this observation was the recent one, or 0.
	latestVersion atomic.Uint64
}

// VersionTracker remembers two observations. It only saves round trips and pins: no answer depends
// on it.
type VersionTracker struct {
	recent, older atomic.Pointer[versionObservation]
}

// ObserveVersion records that version was the newest at some moment after requestTime.
func (t *VersionTracker) ObserveVersion(version keyspace.Version, requestTime time.Time) {
	if recent := t.recent.Load(); recent != nil && requestTime.Sub(recent.time) < observationInterval {
		t.AdvanceRecentVersion(version)
		return
	}
	observation := &versionObservation{version: version, time: requestTime}
	t.recent.Store(observation)
	if older := t.older.Load(); older == nil || requestTime.Sub(older.time) > olderObservationInterval {
		t.older.Store(observation)
	}
}

// AdvanceRecentVersion raises the result of GetRecentVersion to version, so that a write does not
// conflict with an earlier one of the same client.
func (t *VersionTracker) AdvanceRecentVersion(version keyspace.Version) {
	for recent := t.recent.Load(); recent != nil; {
		if latest := recent.latestVersion.Load(); latest >= version || recent.latestVersion.CompareAndSwap(latest, version) {
			return
		}
	}
}

// GetRecentVersion returns a version that was the newest a short time ago, or 0.
func (t *VersionTracker) GetRecentVersion() keyspace.Version {
	if recent := t.recent.Load(); recent != nil && time.Since(recent.time) < maxRecentVersionAge {
		return max(recent.version, recent.latestVersion.Load())
	}
	return 0
}

// ForgetRecentVersion makes GetRecentVersion return 0 until the next observation.
func (t *VersionTracker) ForgetRecentVersion() { t.recent.Store(nil) }

// GetCurrentTime returns a time before which version was not superseded, or the zero Time.
func (t *VersionTracker) GetCurrentTime(version keyspace.Version) time.Time {
	for _, observation := range []*versionObservation{t.recent.Load(), t.older.Load()} {
		if observation != nil && observation.version <= version {
			return observation.time
		}
	}
	return time.Time{}
}
