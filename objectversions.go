package quire

import (
	"context"
	"iter"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// ObjectVersion is one write of one key. For a delete, ObjectInfo has only Key and Version.
type ObjectVersion struct {
	ObjectInfo
	// Time and Principal are those of the commit. A write from before the retained history has the object's
	// ChangeTime, and no Principal.
	Time      time.Time
	Principal string
	IsDeleted bool
	// IsErased is set by Tx.EraseVersion. ObjectInfo then has only Key, Version and the metadata "s3:promotion".
	IsErased bool
	// WasVisible is set if an erased write is known to have been an S3 version or delete marker, unlike that of Tx.DeleteWithoutMarker.
	WasVisible bool
	// LastVersion is set by ScanVersions: the last version, up to its snapshot, with this state of the key, or the start of the restore that replaced it.
	// Read the object there, because Version may precede the history.
	LastVersion Version
	// MovedFrom is empty unless a move wrote the key, from a source within the prefix of the caller's token.
	MovedFrom string
}

// ResolveTime returns a version at which the keys under prefix are as they were at instant, for SnapshotAt, ListChanges
// and Revert. Other keys may be newer at that version. Outside a retention of prefix, it fails with ErrSnapshotTooOld.
func (c *Client) ResolveTime(ctx context.Context, prefix string, instant time.Time) (Version, error) {
	return c.resolveTime(ctx, &quirev1.ResolveTimeRequest{Prefix: prefix}, instant)
}

// ResolveKeyTime is ResolveTime for one key.
func (c *Client) ResolveKeyTime(ctx context.Context, key string, instant time.Time) (Version, error) {
	if err := keyspace.ValidateKey(key); err != nil {
		return 0, convertError(err)
	}
	return c.resolveTime(ctx, &quirev1.ResolveTimeRequest{Key: key}, instant)
}

func (c *Client) resolveTime(ctx context.Context, request *quirev1.ResolveTimeRequest, instant time.Time) (Version, error) {
	request.TimeMs = uint64(max(instant.UnixMilli(), 0))
	response, err := sendRequest(ctx, c, &routing.Options{HedgeDelay: routing.BulkHedgeDelay}, api.ResolveTime.Call, request)
	return response.GetVersion(), err
}

// ListVersions yields the retained writes of key, newest first. It follows each move onto key, and yields the earlier
// writes of that object under its former keys. Without a retention, it yields only the current object.
func (c *Client) ListVersions(ctx context.Context, key string) iter.Seq2[ObjectVersion, error] {
	// Each move costs the server a call, so the first page is short.
	const firstPageLimit = 64
	return func(yield func(ObjectVersion, error) bool) {
		for request := (&quirev1.ListVersionsRequest{Key: key, Limit: firstPageLimit}); ; {
			response, err := sendRequest(ctx, c, &routing.Options{HedgeDelay: routing.BulkHedgeDelay}, api.ListVersions.Call, request)
			if !yieldObjectVersions(yield, response.GetVersions(), err) || len(response.NextCursors) == 0 {
				return
			}
			request = &quirev1.ListVersionsRequest{Key: key, Cursors: response.NextCursors}
		}
	}
}

// ChangeSet is the difference of a prefix between an earlier version and Version.
type ChangeSet struct {
	Version Version
	// Changes yields the last write of each written key, in key order, and loads further pages under the context of
	// ListChanges. It omits a key that is absent at both versions. MovedFrom is the key that the object had at the
	// earlier version; its body may have changed too.
	Changes iter.Seq2[ObjectVersion, error]
}

// ListChanges returns what a copy of prefix at version `after` lacks. Outside a retention of prefix, it fails with ErrSnapshotTooOld.
func (c *Client) ListChanges(ctx context.Context, prefix string, after Version) (ChangeSet, error) {
	readPage := func(previous *quirev1.ListChangesResponse) (*quirev1.ListChangesResponse, error) {
		request := &quirev1.ListChangesRequest{Prefix: prefix, After: after, Snapshot: previous.GetSnapshot(), Start: previous.GetNextStart()}
		return sendRequest(ctx, c, &routing.Options{HedgeDelay: routing.BulkHedgeDelay}, api.ListChanges.Call, request)
	}
	first, err := readPage(nil)
	return ChangeSet{Version: first.GetSnapshot(), Changes: func(yield func(ObjectVersion, error) bool) {
		page, err := first, err
		for yieldObjectVersions(yield, page.GetChanges(), err) && len(page.NextStart) > 0 {
			page, err = readPage(page)
		}
	}}, err
}

// yieldObjectVersions yields err, or else messages, and reports whether the iteration continues.
func yieldObjectVersions(yield func(ObjectVersion, error) bool, messages []*quirev1.ObjectVersion, err error) bool {
	if err != nil {
		yield(ObjectVersion{}, err)
		return false
	}
	for _, message := range messages {
		if !yield(ObjectVersion{
			ObjectInfo: convertObjectInfo(message.Object), Time: time.UnixMilli(int64(message.TimeMs)).UTC(),
			Principal: message.Principal, IsDeleted: message.Deleted, IsErased: message.Erased, WasVisible: message.WasVisible,
			LastVersion: message.LastVersion, MovedFrom: message.MovedFrom,
		}, nil) {
			return false
		}
	}
	return true
}
