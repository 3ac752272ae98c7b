package chaos

import (
	"context"
	"iter"
	"strconv"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/testing/history"
)

// retentionDuration exceeds every run.
const retentionDuration = 30 * 24 * time.Hour

// runPastReads reads uniformly over the whole history under ctx, until stopCtx ends.
func (w *worker) runPastReads(ctx, stopCtx context.Context) {
	for lifetime.Sleep(stopCtx, w.drawDuration(2*w.load.options.ThinkTime)) {
		newestVersion, _ := w.load.recorder.getProgress()
		switch version := newestVersion - w.Uint64N(newestVersion-w.load.startVersion+1); w.IntN(4) {
		case 0:
			w.client.listVersions(ctx, w.chooseKey(), w.prefix)
		case 1:
			w.client.listChanges(ctx, w.chooseListingPrefix(), version)
		default:
			if snapshot := w.client.OpenSnapshot(ctx, version); snapshot != nil {
				w.readPages(ctx, snapshot)
				_ = snapshot.Close()
			}
		}
	}
}

// listVersions also resolves the time of the newest version for prefix.
func (c *Client) listVersions(ctx context.Context, key, prefix string) {
	operation := c.beginOperation(history.KindVersions)
	past := &history.Past{Key: key}
	newestTime, err := collectPastWrites(past, c.store.ListVersions(ctx, key))
	if operation.Past = past; len(past.Writes) > 0 {
		// A failure leaves 0, which is not checked. The earlier time may precede the retention.
		past.VersionAtTime, _ = c.store.ResolveTime(ctx, prefix, newestTime)
		past.VersionBeforeTime, _ = c.store.ResolveTime(ctx, prefix, newestTime.Add(-time.Millisecond))
	}
	c.recorder.recordOperation(operation, err)
}

func (c *Client) listChanges(ctx context.Context, prefix string, after uint64) {
	operation := c.beginOperation(history.KindChanges)
	operation.Past, operation.IsFresh = &history.Past{Key: prefix, After: after}, true
	changes, err := c.store.ListChanges(ctx, prefix, after)
	if operation.Snapshot = changes.Version; err == nil {
		_, err = collectPastWrites(operation.Past, changes.Changes)
	}
	c.recorder.recordOperation(operation, err)
}

// listActionVersions returns the commits of the audit log, which a retention enables.
func (c *Client) listActionVersions(ctx context.Context) (versions []uint64, err error) {
	for record, err := range c.store.Scan(ctx, keyspace.ActionPrefix) {
		if err != nil {
			return nil, err
		}
		versions = append(versions, record.Version)
		if intentVersion, err := strconv.ParseUint(record.Metadata[keyspace.ActionIntentName], 10, 64); err == nil {
			versions = append(versions, intentVersion)
		}
	}
	return versions, nil
}

func collectPastWrites(past *history.Past, writes iter.Seq2[quire.ObjectVersion, error]) (firstTime time.Time, err error) {
	for written, err := range writes {
		if err != nil {
			return firstTime, err
		}
		object := convertObject(written.ObjectInfo)
		if written.IsDeleted {
			object.Content = history.Content{}
		}
		if past.Writes = append(past.Writes, history.PastWrite{Object: object, MovedFrom: written.MovedFrom}); len(past.Writes) == 1 {
			firstTime = written.Time
		}
	}
	return firstTime, nil
}
