package s3gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/versity/versitygw/s3err"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

// maxReadAttemptCount bounds the reads of a key that is deleted before each attempt and written after it.
const maxReadAttemptCount = 8

var errChangingVersion = newError(http.StatusServiceUnavailable, "SlowDown", "The key's latest version changed during each of %d reads. Send the request again.", maxReadAttemptCount)

// objectSource is the object that a read or a copy names.
type objectSource struct {
	request *request
	// key is the Quire key. versionID is empty for the current object.
	key, versionID string
}

func newReadSource(r *request) objectSource {
	return objectSource{request: r, key: r.getObjectKey(), versionID: r.getQuery("versionId")}
}

// openIndex returns the index of the source's bucket, whose versioningChanges are complete through snapshot unless that is 0.
func (s objectSource) openIndex(snapshot quire.Version) (versionIndex, error) {
	r := s.request
	bucket, _, _ := strings.Cut(s.key, "/")
	config, err := r.server.bucketConfigs.getConfig(r.ctx, r.server.callers.root, bucket, snapshot)
	return versionIndex{client: r.client, changes: config.Versioning, snapshot: snapshot}, err
}

// findVersion returns the version with s.versionID, or nil if the source is the current object.
func (s objectSource) findVersion() (*objectVersion, error) {
	if s.versionID == "" {
		return nil, nil
	}
	r := s.request
	latest, err := r.client.Read(r.ctx, quire.Reads{Stats: []string{s.key}})
	if err != nil {
		return nil, err
	}
	index, err := s.openIndex(0)
	if err == nil && (s.versionID == nullVersionID || !index.changes.isConfigured()) {
		// These two answers depend on the latest change of the versioning.
		index, err = s.openIndex(latest.Version)
	}
	index.snapshot = latest.Version
	if err != nil || !index.changes.isConfigured() && s.versionID == nullVersionID {
		return nil, err
	}
	if index.changes.isConfigured() {
		if version, err := index.findVersion(r.ctx, s.key, s.versionID); err != nil {
			return nil, err
		} else if version != nil {
			// A node of release 0.5.0 can serve no read with a later history snapshot.
			isFinalized, err := r.server.callers.isUpgradeFinalized(r.ctx)
			if version.historySnapshot = version.LastVersion; isFinalized {
				version.historySnapshot = index.snapshot
			}
			return version, err
		}
	}
	_, key, _ := strings.Cut(s.key, "/")
	return nil, s3err.GetNoSuchVersionErr(key, s.versionID)
}

// findCopiedVersion is findVersion with an error for a delete marker.
func (s objectSource) findCopiedVersion() (*objectVersion, error) {
	version, err := s.findVersion()
	if version != nil && version.IsDeleted {
		return nil, newError(http.StatusBadRequest, "InvalidRequest", "Version %s of the copy source is a delete marker.", s.versionID)
	}
	s.request.setHeader(copySourceVersionHeader, s.versionID)
	return version, err
}

// findReadVersion is findVersion with the response to a get or head of a delete marker.
func (s objectSource) findReadVersion() (*objectVersion, error) {
	version, err := s.findVersion()
	if version != nil && version.IsDeleted {
		s.setMarkerHeaders(s.versionID)
		s.request.setHeader("Allow", http.MethodDelete)
		s.request.setHeader("Last-Modified", version.lastModified.Format(http.TimeFormat))
		return nil, newError(http.StatusMethodNotAllowed, "MethodNotAllowed", "Version %s is a delete marker.", s.versionID)
	}
	return version, err
}

func (s objectSource) setMarkerHeaders(versionID string) {
	s.request.setHeader(deleteMarkerHeader, "true")
	s.request.setHeader(versionIDHeader, versionID)
}

// beginRead returns a transaction in which s.key has version, or its current object if version is nil, and the
// context for its reads. They ignore the erasures and purges that follow findVersion, which has applied the earlier ones.
func (s objectSource) beginRead(version *objectVersion) (context.Context, *quire.Tx) {
	r := s.request
	if version == nil {
		return r.ctx, r.client.Begin()
	}
	// findVersion has passed the fences. A version that a restore replaced is readable only within that restore.
	return api.WithIgnoredRestore(api.WithHistorySnapshot(r.ctx, version.historySnapshot)), r.client.Begin(quire.AtSnapshot(version.LastVersion))
}

// statObject describes the source of a get or head.
func (s objectSource) statObject() (quire.ObjectInfo, error) {
	version, err := s.findReadVersion()
	if err != nil {
		return quire.ObjectInfo{}, err
	} else if version != nil {
		return version.ObjectInfo, s.setVersionHeader(&version.ObjectInfo)
	}
	var info quire.ObjectInfo
	if err := s.runRead(func() (err error) {
		info, err = s.request.client.Stat(s.request.ctx, s.key)
		return err
	}); err != nil {
		return info, err
	}
	return info, s.setVersionHeader(&info)
}

// setVersionHeader states the version id of info, the object that was read.
func (s objectSource) setVersionHeader(info *quire.ObjectInfo) error {
	id, err := s.findVersionID(info)
	s.request.setHeader(versionIDHeader, id)
	return err
}

// findVersionID returns the id of info, the object that was read, or "" if versioning was never configured.
func (s objectSource) findVersionID(info *quire.ObjectInfo) (string, error) {
	index, err := s.openIndex(info.Version)
	if !index.changes.isConfigured() {
		return "", err
	}
	id := cmp.Or(s.versionID, index.changes.formatLatestID(info.Version))
	boundary := &s.request.server.restoreBoundary
	mayBeRestored := boundary.mayBeRestored(index.changes, info.Version)
	if s.versionID == "" && (mayBeRestored || info.Metadata[promotionName] != "") {
		var written *objectVersion
		index.snapshot = 0
		if written, err = index.findWrite(s.request.ctx, s.key, info.Version); written == nil || written.LastVersion < info.Version {
			// The object has been replaced and purged since it was read.
			written = newObjectVersion(quire.ObjectVersion{ObjectInfo: *info}, 0)
		} else if mayBeRestored && written.Version == info.Version {
			boundary.minOwnVersion.Store(info.Version)
		}
		id = index.changes.formatNewestID(written.undoErasure(info))
	}
	return id, err
}

// setCopySourceHeader states the version id of info, the object that is copied. findCopiedVersion has stated a requested one.
func (s objectSource) setCopySourceHeader(info *quire.ObjectInfo) error {
	if s.versionID != "" {
		return nil
	}
	id, err := s.findVersionID(info)
	if err == nil {
		s.request.setHeader(copySourceVersionHeader, id)
	}
	return err
}

// restoreBoundary spares most reads the lookup of an id in the history, which only a restored object needs.
type restoreBoundary struct {
	// minOwnVersion is that of an object in a versioned bucket that no restore wrote, or 0. A restore precedes every such write.
	minOwnVersion atomic.Uint64
}

// mayBeRestored reports whether a restore may have written the object with version into a bucket that already had changes.
func (b *restoreBoundary) mayBeRestored(changes versioningChanges, version quire.Version) bool {
	return changes[0] < version && !keyspace.IsSameHistory(changes[0], version) && !keyspace.IsSameHistory(b.minOwnVersion.Load(), version)
}

// runRead calls read, and explains its ErrNotFound. It calls read again if the key has an object by then, since
// a response without the headers of a delete marker would state that the key has no version.
func (s objectSource) runRead(read func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		readErr := read()
		if !errors.Is(readErr, quire.ErrNotFound) {
			return readErr
		}
		if hasObject, err := s.explainAbsence(); err != nil || !hasObject {
			return cmp.Or(err, readErr)
		} else if attemptCount == maxReadAttemptCount {
			return errChangingVersion
		}
	}
}

// explainAbsence returns NoSuchBucket if that is why s.key was absent, and names a delete marker.
// hasObject is set if the latest version is now an object.
func (s objectSource) explainAbsence() (hasObject bool, err error) {
	r := s.request
	config, err := readBucketConfig(r)
	if !config.Versioning.isConfigured() {
		return false, err
	}
	latest, err := versionIndex{client: r.client, changes: config.Versioning}.findVersion(r.ctx, s.key, "")
	if latest != nil && latest.IsDeleted {
		s.setMarkerHeaders(latest.formatID())
	}
	return latest != nil && !latest.IsDeleted, err
}
