package s3gateway

import (
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// historyStart is the time of the latest restore or forced recovery through version, or the zero time.
type historyStart struct {
	version quire.Version
	time    time.Time
}

// isModifiedInAnyHistory is isModifiedSince for a date that need not equal the Last-Modified of info.
func (r *request) isModifiedInAnyHistory(info *quire.ObjectInfo, date time.Time) (bool, error) {
	if isModified, err := r.isModifiedSince(info, date); err != nil || isModified {
		return isModified, err
	}
	return r.mayBeOfOtherHistory(info, date)
}

// mayBeOfOtherHistory reports whether date may be that of a later version of info, which a restore or
// a forced recovery has dropped.
func (r *request) mayBeOfOtherHistory(info *quire.ObjectInfo, date time.Time) (bool, error) {
	if !date.After(getLastModified(info)) {
		return false, nil
	}
	tx := r.client.Begin()
	defer tx.Rollback()
	version, err := tx.GetSnapshot(r.ctx)
	if err != nil {
		return false, err
	}
	start := r.server.callers.historyStart.Load()
	if start == nil || !keyspace.IsSameHistory(min(start.version, version), max(start.version, version)) {
		status, err := r.server.callers.root.GetClusterStatus(r.ctx)
		if err != nil {
			return false, err
		}
		start = &historyStart{version: status.Version}
		if gaps := status.VersionGaps; len(gaps) > 0 {
			start.time = gaps[len(gaps)-1].Time
		}
		r.server.callers.historyStart.Store(start)
	}
	// A status from a node without a leader may predate the jump.
	isStale := start.version < version && !keyspace.IsSameHistory(start.version, version)
	return isStale || !date.After(start.time), nil
}
