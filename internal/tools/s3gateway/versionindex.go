package s3gateway

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	// promotionName is the metadata of a promotion: the copy that makes a version current again after the
	// delete of its successor. It has a digest of the key, the snapshot of the copy, the version's number and time, and
	// numberedSuffix unless its id is null.
	promotionName  = keyspace.S3PromotionName
	numberedSuffix = " numbered"
	// keyPageLimit is the size of the first page of a search among the writes of one key.
	keyPageLimit = 8
	// maxSteppedVersionCount is the number of versions after which a seek is cheaper than further steps.
	maxSteppedVersionCount = 4
	// maxSuccessorStepCount bounds the calls of a seek.
	maxSuccessorStepCount = 16
)

// objectVersion is an S3 version or delete marker: one retained write, with its promotions. See journal/s3-versioning.md.
type objectVersion struct {
	// ObjectVersion is the newest of writeVersions.
	quire.ObjectVersion
	writeVersions []quire.Version
	// previousVersion is the argument of newObjectVersion.
	previousVersion quire.Version
	// number and lastModified are the version and the time of the original write.
	number           quire.Version
	lastModified     time.Time
	isLatest, isNull bool
	// isPromotedWithNumber outlasts the write that took the id null from this version.
	isPromotedWithNumber bool
	// historySnapshot is that of the reads of a result of objectSource.findVersion.
	historySnapshot quire.Version
}

// nullTracker assigns the id null, to the writes of one key from the newest. That id belongs to the newest version from a
// time when versioning was not enabled, even once it is erased, so no erasure changes the id of another version.
type nullTracker struct {
	changes    versioningChanges
	isAssigned bool
}

func (t *nullTracker) assignID(version *objectVersion) {
	isCandidate := (!version.IsErased || version.WasVisible) && !t.changes.isEnabledAt(version.number)
	version.isNull, t.isAssigned = isCandidate && !t.isAssigned && !version.isPromotedWithNumber, t.isAssigned || isCandidate
}

// formatNewestID returns the id of version while no write follows it, or "" if versioning was never configured.
func (c versioningChanges) formatNewestID(version *objectVersion) string {
	if !c.isConfigured() {
		return ""
	}
	(&nullTracker{changes: c}).assignID(version)
	return version.formatID()
}

func (v *objectVersion) formatID() string {
	if v.isNull {
		return nullVersionID
	}
	return strconv.FormatUint(v.number, 10)
}

// parseVersionNumber returns 0 unless id is a canonical decimal number.
func parseVersionNumber(id string) quire.Version {
	if number, err := strconv.ParseUint(id, 10, 64); err == nil && id[0] != '0' {
		return number
	}
	return 0
}

func formatKeyDigest(key string) string { return fmt.Sprintf("%.8x ", sha256.Sum256([]byte(key))) }

// formatPromotion returns the value of promotionName for a copy of v in a transaction at snapshot.
func (v *objectVersion) formatPromotion(snapshot quire.Version) string {
	promotion := formatKeyDigest(v.Key) + fmt.Sprint(snapshot, v.number, v.lastModified.UnixMilli())
	if v.isNull {
		return promotion
	}
	return promotion + numberedSuffix
}

// newObjectVersion takes the version of the key's write before written, or 0. A native copy, move or revert of a promotion by
// release 0.5.0 has its metadata, but another key or a predecessor above its snapshot, and so is a new version.
func newObjectVersion(written quire.ObjectVersion, previousVersion quire.Version) *objectVersion {
	version := &objectVersion{ObjectVersion: written, writeVersions: []quire.Version{written.Version}, previousVersion: previousVersion, number: written.Version, lastModified: written.ChangeTime}
	if written.IsDeleted {
		version.lastModified = written.Time
	} else if promotion := written.Metadata[promotionName]; promotion != "" {
		var snapshot, number, timeMs uint64
		fields, isSameKey := strings.CutPrefix(promotion, formatKeyDigest(written.Key))
		if _, err := fmt.Sscan(fields, &snapshot, &number, &timeMs); err == nil && isSameKey && max(previousVersion, number) <= snapshot && snapshot < written.Version {
			version.number, version.lastModified = number, time.UnixMilli(int64(timeMs)).UTC()
			version.isPromotedWithNumber = strings.HasSuffix(fields, numberedSuffix)
		}
	}
	return version
}

// undoErasure returns v as it was when a read found info, its object. A node of release 0.5.0 omits the promotion of an erased write.
func (v *objectVersion) undoErasure(info *quire.ObjectInfo) *objectVersion {
	written := v.ObjectVersion
	written.IsErased, written.Metadata = false, info.Metadata
	return newObjectVersion(written, v.previousVersion)
}

// versionIndex reads the versions of a bucket from its retained history.
type versionIndex struct {
	client  *quire.Client
	changes versioningChanges
	// snapshot may be 0 for a fresh one in each scan.
	snapshot quire.Version
}

// scanWrites yields an objectVersion for each write, also if it is erased. With a scan.StartVersion, isNull disregards
// the later writes of that key.
func (i versionIndex) scanWrites(ctx context.Context, scan quire.VersionScan) iter.Seq2[*objectVersion, error] {
	return func(yield func(*objectVersion, error) bool) {
		scan.Snapshot = i.snapshot
		var pending quire.ObjectVersion
		tracker := nullTracker{changes: i.changes}
		yieldPending := func(previousVersion quire.Version) bool {
			version := newObjectVersion(pending, previousVersion)
			if tracker.assignID(version); previousVersion == 0 {
				tracker.isAssigned = false
			}
			return yield(version, nil)
		}
		for written, err := range i.client.ScanVersions(ctx, scan) {
			if err != nil {
				yield(nil, err)
				return
			}
			previousVersion := written.Version
			if written.Key != pending.Key {
				previousVersion = 0
			}
			if pending.Key != "" && !yieldPending(previousVersion) {
				return
			}
			pending = written
		}
		if pending.Key != "" {
			yieldPending(0)
		}
	}
}

// scanVersions yields versions in key order and then newest first. With a scan.StartVersion, isLatest and isNull
// disregard the later versions of that key.
func (i versionIndex) scanVersions(ctx context.Context, scan quire.VersionScan) iter.Seq2[*objectVersion, error] {
	return func(yield func(*objectVersion, error) bool) {
		var pending *objectVersion
		for next, err := range i.scanWrites(ctx, scan) {
			if err != nil {
				yield(nil, err)
				return
			} else if next.IsErased {
				continue
			}
			if next.isLatest = pending == nil || pending.Key != next.Key; !next.isLatest && pending.number == next.number {
				pending.writeVersions = append(pending.writeVersions, next.Version)
				continue
			}
			if pending != nil && !yield(pending, nil) {
				return
			}
			pending = next
		}
		if pending != nil {
			yield(pending, nil)
		}
	}
}

// findWrite returns the last write of key through version, which may be erased, or nil.
func (i versionIndex) findWrite(ctx context.Context, key string, version quire.Version) (*objectVersion, error) {
	for written, err := range i.scanWrites(ctx, quire.VersionScan{Key: key, Start: key, StartVersion: version, ExpectedCount: keyPageLimit}) {
		return written, err
	}
	return nil, nil
}

// findNullNumber returns the number of the null version of key, also if that is erased, or 0.
func (i versionIndex) findNullNumber(ctx context.Context, key string) (quire.Version, error) {
	for written, err := range i.scanWrites(ctx, quire.VersionScan{Key: key, ExpectedCount: keyPageLimit}) {
		if err != nil {
			return 0, err
		} else if i.changes.formatNewestID(written) == nullVersionID {
			return written.number, nil
		}
	}
	return 0, nil
}

func (i versionIndex) scanKey(ctx context.Context, key string) iter.Seq2[*objectVersion, error] {
	return i.scanVersions(ctx, quire.VersionScan{Key: key, ExpectedCount: keyPageLimit})
}

// scanKeyFrom is scanKey that may omit some versions above number, and then misplace isNull.
func (i versionIndex) scanKeyFrom(ctx context.Context, key string, number quire.Version) iter.Seq2[*objectVersion, error] {
	return func(yield func(*objectVersion, error) bool) {
		successor, versionCount := quire.Version(0), 0
		for version, err := range i.scanKey(ctx, key) {
			if versionCount++; err == nil && versionCount == maxSteppedVersionCount && version.number > number {
				if successor, err = i.findSuccessor(ctx, key, number); successor != 0 {
					break
				}
			}
			if !yield(version, err) {
				return
			}
		}
		if successor != 0 {
			i.scanVersions(ctx, quire.VersionScan{Key: key, Start: key, StartVersion: successor - 1, ExpectedCount: keyPageLimit})(yield)
		}
	}
}

// findSuccessor returns a write of a later version than number, or 0. All promotions of number and of earlier versions precede it.
func (i versionIndex) findSuccessor(ctx context.Context, key string, number quire.Version) (quire.Version, error) {
	startVersion := number
	for stepIndex := range maxSuccessorStepCount {
		for written, err := range i.client.ScanVersions(ctx, quire.VersionScan{Key: key, Start: key, StartVersion: startVersion, Snapshot: i.snapshot, ExpectedCount: 1}) {
			if err != nil || written.Version > number && !written.IsErased && written.Metadata[promotionName] == "" {
				return written.Version, err
			}
			// After the immediate successor, the distance from number doubles.
			if startVersion = written.LastVersion + 1; stepIndex > 0 {
				startVersion += startVersion - number
			}
			break
		}
	}
	return 0, nil
}

// findVersion returns the version of key with id, the latest if id is empty, or nil. A null version is also found
// by its number. For a number, the result may lack isLatest, isNull and its promotions.
func (i versionIndex) findVersion(ctx context.Context, key, id string) (*objectVersion, error) {
	number := parseVersionNumber(id)
	if number != 0 {
		// The original write may have expired before its promotion.
		if version, err := i.findWrite(ctx, key, number); err != nil || version != nil && !version.IsErased && version.number == number {
			return version, err
		}
	}
	for version, err := range i.scanKey(ctx, key) {
		if err != nil || id == "" || id == version.formatID() {
			return version, err
		} else if version.number < number {
			break
		}
	}
	return nil, nil
}
