package backup

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/palisade-docs/quire"
)

// maxLagSampleCount bounds the memory of a lagTracker while nothing is saved.
const maxLagSampleCount = 1 << 14

// lagSample is a version that includes every commit acknowledged before time.
type lagSample struct {
	time    time.Time
	version quire.Version
}

// lagTracker derives the lag of a backup from the local clock alone. The lag also grows while the cluster is unreachable.
type lagTracker struct {
	mutex   sync.Mutex
	unsaved []lagSample
	// saved has the latest restorable version, and the time of the latest sample that it includes.
	saved lagSample
}

func (l *lagTracker) addSample(sample lagSample) {
	l.mutex.Lock()
	l.unsaved = append(l.unsaved[:min(len(l.unsaved), maxLagSampleCount)], sample)
	l.mutex.Unlock()
	l.recordSaved(0)
}

func (l *lagTracker) recordSaved(version quire.Version) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.saved.version = max(l.saved.version, version)
	for ; len(l.unsaved) > 0 && l.unsaved[0].version <= l.saved.version; l.unsaved = l.unsaved[1:] {
		l.saved.time = l.unsaved[0].time
	}
}

// setInitialState begins a session. It keeps a restart of the process from resetting the lag.
func (l *lagTracker) setInitialState(state lagSample) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.saved.version == 0 && !state.time.IsZero() && state.time.Before(l.saved.time) {
		l.saved.time = state.time
	}
	// The samples of an earlier session may be of commits that a revert of the cluster has undone.
	l.saved.version, l.unsaved = state.version, nil
}

func (l *lagTracker) getSaved() lagSample {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.saved
}

func (l *lagTracker) registerMetrics(factory promauto.Factory) {
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quire_backup_lag_seconds", Help: "The backup has every commit that was acknowledged this long ago.",
	}, func() float64 { return time.Since(l.getSaved().time).Seconds() })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "quire_backup_version", Help: "The version through which the backup has every write.",
	}, func() float64 { return float64(l.getSaved().version) })
}
