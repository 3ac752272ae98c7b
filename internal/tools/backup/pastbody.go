package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

// maxPastBodyAttemptCount covers the exported version, its alias, an erasure, and an expiry between the scan and the read.
const maxPastBodyAttemptCount = 4

// readRetainedBody is readPastBody, except that isGone is set if the cluster no longer retains the object of info. A refusal of
// the version is no evidence of that: after a recovery, the object may be readable only at the version that a scan names.
// A purge after the snapshot applies, so that no further purged body is saved. A later erasure does not.
func (h *historyWriter) readRetainedBody(ctx context.Context, info quire.ObjectInfo) (content []byte, isGone bool, err error) {
	exportedVersion, readContext, ignoresErasures := info.Version, api.WithHistorySnapshot(ctx, api.FreshHistorySnapshot), false
	for range maxPastBodyAttemptCount {
		if content, err = h.readPastBody(readContext, &info); !errors.Is(err, quire.ErrSnapshotTooOld) {
			return content, false, err
		}
		retained, scanErr := h.findRetainedObject(ctx, info.Key, exportedVersion)
		switch {
		case scanErr != nil:
			return nil, false, scanErr
		case retained != nil && retained.IsErased && !ignoresErasures:
			readContext, ignoresErasures = api.WithHistorySnapshot(ctx, h.manifest.version), true
		case retained == nil || retained.IsErased || retained.SHA256 != info.SHA256:
			return nil, true, nil
		default:
			info.Version = retained.LastVersion
		}
	}
	return nil, false, fmt.Errorf("the cluster retains the object of key %q at version %d, but refuses to read it: %w", info.Key, exportedVersion, err)
}

// findRetainedObject returns the retained object that key had at version, which may be erased, or nil.
func (h *historyWriter) findRetainedObject(ctx context.Context, key string, version quire.Version) (*quire.ObjectVersion, error) {
	for written, err := range h.client.ScanVersions(ctx, quire.VersionScan{Key: key, Start: key, StartVersion: version, ExpectedCount: 1}) {
		if err != nil && !errors.Is(err, quire.ErrSnapshotTooOld) {
			return nil, err
		} else if err != nil || written.IsDeleted {
			break
		}
		return &written, nil
	}
	return nil, nil
}
