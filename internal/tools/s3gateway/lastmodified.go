package s3gateway

import (
	"errors"
	"strconv"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

// Last-Modified is the change time in whole seconds, so two versions of a key can share a date, and
// a slow clock can give the later one an earlier date. A date proves that a caller has the current
// version only if it is also after that of the replaced version.
const (
	// replacedTimeName is the metadata with the latest Unix time among the versions that an S3 write replaced.
	replacedTimeName = internalNamePrefix + "replaced-time"
	// maxClockSkew is the age from which a replaced version cannot share a date with its successor.
	maxClockSkew = keyspace.MaxClockSkew
)

func getLastModified(info *quire.ObjectInfo) time.Time { return truncateTime(info.ChangeTime) }

// getReplacedTime returns the zero time if none is recorded.
func getReplacedTime(info *quire.ObjectInfo) time.Time {
	if text, isRecorded := info.Metadata[replacedTimeName]; isRecorded {
		if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
			return time.Unix(seconds, 0)
		}
	}
	return time.Time{}
}

// getLatestSecond returns the latest Unix time that info or a version before it is known to have had.
func getLatestSecond(info *quire.ObjectInfo) int64 {
	return max(info.ChangeTime.Unix(), getReplacedTime(info).Unix())
}

// recordReplacedTime updates the metadata of the successor of replaced, which may be nil.
func recordReplacedTime(metadata map[string]string, replaced *quire.ObjectInfo) {
	delete(metadata, replacedTimeName)
	if replaced == nil || getLatestSecond(replaced) < time.Now().Add(-maxClockSkew).Unix() {
		return
	}
	metadata[replacedTimeName] = strconv.FormatInt(getLatestSecond(replaced), 10)
	// The metadata that a copy takes from a native object may leave no room.
	if keyspace.CountMetadataBytes(metadata) > keyspace.MaxMetadataBytes {
		delete(metadata, replacedTimeName)
	}
}

// isModifiedSince reports whether date is before the change that produced info, or may be that of
// an earlier or a dropped version. A native write records no replaced time, and a slow clock
// may have prevented a date record, so it also reads the replaced version while the cluster retains it.
func (r *request) isModifiedSince(info *quire.ObjectInfo, date time.Time) (bool, error) {
	if getLastModified(info).After(date) || !getReplacedTime(info).Before(date) {
		return true, nil
	}
	if isShared, err := r.isDateOfEarlierVersion(info, date); isShared || err != nil {
		return isShared, err
	}
	if isLater, err := r.isWrittenAfterPeriod(info, date); isLater || err != nil {
		return isLater, err
	}
	if isLater, err := r.isWrittenAfterClockStep(info, date); isLater || err != nil {
		return isLater, err
	}
	if isShared, err := r.mayBeOfOtherHistory(info, date); isShared || err != nil {
		return isShared, err
	}
	ctx, tx := r.beginAtVersion(api.WithIgnoredRestore(r.ctx), info.Version-1)
	defer tx.Rollback()
	replaced, err := tx.Stat(ctx, info.Key)
	if errors.Is(err, quire.ErrNotFound) || errors.Is(err, quire.ErrSnapshotTooOld) {
		return false, nil
	}
	return getLatestSecond(&replaced) >= date.Unix(), err
}

// matchesDate reports whether date is the Last-Modified of info, and of no earlier version.
func (r *request) matchesDate(info *quire.ObjectInfo, date time.Time) (bool, error) {
	if date.IsZero() || !date.Equal(getLastModified(info)) {
		return false, nil
	}
	isModified, err := r.isModifiedSince(info, date)
	return !isModified, err
}

// appendListedTime appends the LastModified of a listing. It has milliseconds only if the second is
// shared with a replaced version: a client that compares it with a file's whole seconds would
// otherwise download every object in every run.
func appendListedTime(buffer []byte, info *quire.ObjectInfo) []byte {
	if !getReplacedTime(info).Before(getLastModified(info)) {
		return info.ChangeTime.AppendFormat(buffer, xmlTimeLayout)
	}
	// This layout has a fast path, and gives xmlTimeLayout without its milliseconds.
	buffer = info.ChangeTime.AppendFormat(buffer, time.RFC3339)
	return append(buffer[:len(buffer)-len("Z")], ".000Z"...)
}
