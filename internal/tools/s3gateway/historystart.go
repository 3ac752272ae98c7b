package s3gateway

import (
	"net/http"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

// maxSurvivorScanCount bounds the search for the latest change that a forced recovery has kept.
const maxSurvivorScanCount = 100_000

var errSurvivorsUnavailable = newError(http.StatusServiceUnavailable, "ServiceUnavailable", "The date condition cannot be evaluated while a part of the cluster is unavailable.")

// historyStart describes the latest restore or forced recovery through version. Without one, the other fields are zero.
type historyStart struct {
	version quire.Version
	time    time.Time
	// firstVersion follows the jump. survivors describes the objects with a lower version, and is nil until it is needed.
	firstVersion quire.Version
	survivors    keyspace.SurvivorSeconds
}

// mayBeOfOtherHistory reports whether date, which is not before the Last-Modified of info, may be that of a
// later version, which a restore or a forced recovery has dropped.
func (r *request) mayBeOfOtherHistory(info *quire.ObjectInfo, date time.Time) (bool, error) {
	restores, err := r.server.callers.root.List(r.ctx, keyspace.DroppedDatesPrefix, quire.Recursive())
	if err != nil {
		return false, err
	}
	for _, record := range restores.Entries {
		// A date after that of the record shows a backward clock step before the restore, so a later write may precede it.
		if (info.Version <= record.Version || date.After(record.ChangeTime)) && keyspace.ContainsDroppedDate(record.Key, date.Unix()) {
			return true, nil
		}
	}
	start, err := r.readHistoryStart(restores.Version)
	switch {
	case err != nil:
		return false, err
	case start.version < restores.Version && !keyspace.IsSameHistory(start.version, restores.Version):
		// A status from a node without a leader may predate the jump.
		return true, nil
	case date.After(getLastModified(info)):
		return !date.After(start.time), nil
	case info.Version >= start.firstVersion:
		return false, nil
	}
	// Every dropped commit followed every surviving one.
	survivors, err := r.findSurvivors(start)
	return survivors.GetLatestSecond(info.Version)-date.Unix() <= keyspace.MaxCommitDelaySeconds, err
}

func (r *request) readHistoryStart(version quire.Version) (*historyStart, error) {
	start := r.server.callers.historyStart.Load()
	if start != nil && keyspace.IsSameHistory(min(start.version, version), max(start.version, version)) {
		return start, nil
	}
	status, err := r.server.callers.root.GetClusterStatus(r.ctx)
	if err != nil {
		return nil, err
	}
	start = &historyStart{version: status.Version}
	if gaps := status.VersionGaps; len(gaps) > 0 {
		start.time, start.firstVersion = gaps[len(gaps)-1].Time, gaps[len(gaps)-1].End
	}
	r.server.callers.historyStart.Store(start)
	return start, nil
}

// findSurvivors returns lower bounds of the latest change times from before start. The result must not be modified.
func (r *request) findSurvivors(start *historyStart) (keyspace.SurvivorSeconds, error) {
	if start.survivors != nil {
		return start.survivors, nil
	}
	completed, itemCount := *start, 0
	completed.survivors = keyspace.SurvivorSeconds{}
	// An unfinished restore of any prefix only removes survivors, so its fence does not matter.
	for item, err := range r.server.callers.root.Scan(api.WithIgnoredRestore(r.ctx), "", quire.Recursive()) {
		if err != nil {
			// The error of this scan as root may name the keys of other tenants.
			r.server.logger.Warn("the scan for objects from before the last recovery failed", "request_id", r.id, "error", err)
			return nil, errSurvivorsUnavailable
		}
		if item.Version < start.firstVersion {
			completed.survivors.AddObject(item.Version, item.ChangeTime.Unix())
		}
		if itemCount++; itemCount == maxSurvivorScanCount {
			break
		}
	}
	r.server.callers.historyStart.CompareAndSwap(start, &completed)
	return completed.survivors, nil
}
