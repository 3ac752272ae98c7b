package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/palisade-docs/quire"
)

// maxPastBodyAttemptCount covers the exported version, its alias, and an expiry between the scan and the read.
const maxPastBodyAttemptCount = 3

// readRetainedBody is readPastBody, except that isGone is set if the cluster no longer retains the object of info. A refusal of
// the version is no evidence of that: after a recovery, the object may be readable only at the version that a scan names.
func (h *historyWriter) readRetainedBody(ctx context.Context, info quire.ObjectInfo) (content []byte, isGone bool, err error) {
	exportedVersion := info.Version
	for range maxPastBodyAttemptCount {
		if content, err = h.readPastBody(ctx, &info); !errors.Is(err, quire.ErrSnapshotTooOld) {
			return content, false, err
		}
		retained, scanErr := h.findRetainedObject(ctx, info.Key, exportedVersion)
		if scanErr != nil {
			return nil, false, scanErr
		} else if retained == nil || retained.SHA256 != info.SHA256 {
			return nil, true, nil
		}
		info.Version = retained.LastVersion
	}
	return nil, false, fmt.Errorf("the cluster retains the object of key %q at version %d, but refuses to read it: %w", info.Key, exportedVersion, err)
}

// findRetainedObject returns the retained object that key had at version, or nil.
func (h *historyWriter) findRetainedObject(ctx context.Context, key string, version quire.Version) (*quire.ObjectVersion, error) {
	for written, err := range h.client.ScanVersions(ctx, quire.VersionScan{Key: key, Start: key, StartVersion: version, ExpectedCount: 1}) {
		if err != nil && !errors.Is(err, quire.ErrSnapshotTooOld) {
			return nil, err
		} else if err != nil || written.IsDeleted || written.IsErased {
			break
		}
		return &written, nil
	}
	return nil, nil
}
