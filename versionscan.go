package quire

import (
	"context"
	"iter"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// VersionScan selects the writes of ScanVersions.
type VersionScan struct {
	// Key, if set, replaces Prefix.
	Prefix, Key string
	// Delimiter, if set, groups the keys by their text through its first occurrence after Prefix. A group with a
	// write that is not erased yields one such write, or rarely several, and its other writes are skipped.
	Delimiter string
	// Start is the lowest key. StartVersion, unless it is 0, is the highest version of that key.
	Start        string
	StartVersion Version
	// Snapshot is the highest version of all keys. The default is a fresh one.
	Snapshot Version
	// ExpectedCount is the expected number of writes that the caller consumes, and sizes the pages. 0 means all.
	ExpectedCount int
}

// ScanVersions yields the retained writes and the current objects of a key or prefix, in key order and then newest first.
// Unlike ListVersions, it follows no move, and yields the erased writes of a key that also has others.
// Unless one retention covers all the keys, it fails with ErrSnapshotTooOld. So it does if a purge or an expiry after
// the snapshot may have removed an object of the remaining keys.
func (c *Client) ScanVersions(ctx context.Context, scan VersionScan) iter.Seq2[ObjectVersion, error] {
	const maxPageLimit, pageGrowthFactor = 1000, 8
	return func(yield func(ObjectVersion, error) bool) {
		page := &quirev1.ScanVersionsResponse{Snapshot: scan.Snapshot, NextStart: []byte(scan.Start), NextStartVersion: scan.StartVersion}
		for expectedCount, requestedCount := max(scan.ExpectedCount, 0), 0; ; {
			if requestedCount >= expectedCount {
				expectedCount *= pageGrowthFactor
			}
			limit := min(expectedCount-requestedCount, maxPageLimit)
			requestedCount += limit
			var err error
			page, err = sendRequest(ctx, c, &routing.Options{HedgeDelay: routing.BulkHedgeDelay}, api.ScanVersions.Call, &quirev1.ScanVersionsRequest{
				Prefix: scan.Prefix, Key: scan.Key, Delimiter: scan.Delimiter, Limit: uint32(limit),
				Snapshot: page.Snapshot, Start: page.NextStart, StartVersion: page.NextStartVersion,
			})
			if !yieldObjectVersions(yield, page.GetVersions(), err) || len(page.NextStart) == 0 {
				return
			}
		}
	}
}

// CopyVersion is Copy of the object that from had at version, so to may equal from. Outside the read window and
// the retention of from, the commit fails with ErrNotFound. The transaction cannot read afterward.
func (t *Tx) CopyVersion(from string, version Version, to string, options ...TransferOption) {
	t.addVersionWrite(newTransferWrite(writeCopy, false, from, to, options), version)
}

// EraseVersion erases the write of key at version from the history. The states that contain an erased object
// become unreadable, except for the snapshots and transactions that are open. An erased delete is only marked.
// The commit fails with ErrPermissionDenied for an object under a retention of SetRetention, and with
// ErrPreconditionFailed for one that stays current. Like CopyVersion, it conflicts with the other erasures of the key.
func (t *Tx) EraseVersion(key string, version Version) {
	t.addVersionWrite(write{kind: writeDelete, key: key}, version)
}

// DeleteWithoutMarker is Delete with EraseVersion of that delete, so S3 shows no delete marker for it.
func (t *Tx) DeleteWithoutMarker(key string) {
	t.Delete(key)
	t.EraseVersion(key, keyspace.OwnVersion)
}

func (t *Tx) addVersionWrite(next write, version Version) {
	if next.version = version; version == 0 {
		t.recordError(newError(CodeInvalidArgument, "the version of key %q is 0", next.key))
	}
	t.addWrite(next)
}
