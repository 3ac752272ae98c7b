package shard

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	// maxHistoryLag bounds how far a replica that serves history is behind the log. Otherwise it could serve rows whose
	// chunks are gone after a purge. With the duration of a commit, it is below erasureDelay.
	maxHistoryLag = 30 * time.Second
	// logSampleInterval is the age at which a sample that the replica has reached is replaced.
	logSampleInterval = 5 * time.Second
)

// ReadLogPosition returns a version and a log time that a majority of the voters has confirmed as the newest after the call began.
type ReadLogPosition func(context.Context) (version keyspace.Version, logTimeMs uint64, err error)

// logSample is a result of ReadLogPosition. Watermarks cannot replace it, because any voter sends its own, however old.
type logSample struct {
	version   keyspace.Version
	logTimeMs uint64
	// requestInstant precedes the call, so that a pause before the reply counts as age.
	requestInstant clock.Instant
}

// SampleLog calls readPosition if a sample is due. The replica serves history only if it is called about every second.
func (r *Replica) SampleLog(ctx context.Context, readPosition ReadLogPosition) {
	h := &r.retained
	h.isCurrent()
	if last := h.lastSample.Load(); last != nil {
		if age := r.env.Clock.GetAge(last.requestInstant); age < logSampleInterval || age < maxHistoryLag && last != h.appliedSample.Load() {
			return
		}
	}
	if len(r.ranges.Load().tracked) == 0 {
		return
	}
	requestInstant := r.env.Clock.ReadInstant()
	if version, logTimeMs, err := readPosition(ctx); err == nil {
		h.lastSample.Store(&logSample{version: version, logTimeMs: logTimeMs, requestInstant: requestInstant})
	}
}

// isCurrent reports whether the applied version and the watermarks have reached a sample that is at most maxHistoryLag old.
func (h *historyServer) isCurrent() bool {
	env, sample := h.replica.env, h.lastSample.Load()
	if sample != nil && sample.version <= h.replica.progress.getApplied() && sample.logTimeMs <= env.View.GetState().Watermarks.LogTimeMs {
		h.appliedSample.Store(sample)
	}
	sample = h.appliedSample.Load()
	return sample != nil && env.Clock.GetAge(sample.requestInstant) <= maxHistoryLag
}
