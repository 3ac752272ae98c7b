package recipes

import (
	"context"
	"errors"

	"github.com/palisade-docs/quire"
)

// Mirror is a local copy of a prefix, such as a database. Its writes take effect together, in CommitVersion.
type Mirror interface {
	WriteObject(body *quire.BodyReader) error
	DeleteObject(key string) error
	DeleteAllObjects() error
	// GetVersion returns the last argument of CommitVersion, or 0.
	GetVersion() quire.Version
	CommitVersion(version quire.Version) error
}

// SyncMirror makes mirror equal to prefix at a recent version. With a retention of prefix, it reads only the changes.
// After a failure, roll back the uncommitted writes: ListChanges omits a key that was created and deleted again.
func SyncMirror(ctx context.Context, client *quire.Client, prefix string, mirror Mirror) error {
	if mirror.GetVersion() == 0 {
		return reloadMirror(ctx, client, prefix, mirror)
	}
	// A purge can fail any page of the changes. After a restore, the mirror's version may exceed the cluster's, which is an invalid argument.
	err := applyChanges(ctx, client, prefix, mirror)
	if errors.Is(err, quire.ErrSnapshotTooOld) || errors.Is(err, quire.ErrInvalidArgument) {
		return reloadMirror(ctx, client, prefix, mirror)
	}
	return err
}

func applyChanges(ctx context.Context, client *quire.Client, prefix string, mirror Mirror) error {
	changeSet, err := client.ListChanges(ctx, prefix, mirror.GetVersion())
	if err != nil {
		return err
	}
	snapshot, err := client.SnapshotAt(ctx, changeSet.Version, quire.PinOnlyPrefix(prefix))
	if err != nil {
		return err
	}
	defer snapshot.Close()
	for change, err := range changeSet.Changes {
		if err == nil && change.IsDeleted {
			err = mirror.DeleteObject(change.Key)
		} else if err == nil {
			err = downloadObject(ctx, snapshot, change.Key, mirror)
		}
		if err != nil {
			return err
		}
	}
	return mirror.CommitVersion(changeSet.Version)
}

func reloadMirror(ctx context.Context, client *quire.Client, prefix string, mirror Mirror) error {
	snapshot, err := client.Snapshot(ctx, quire.PinOnlyPrefix(prefix))
	if err != nil {
		return err
	}
	defer snapshot.Close()
	if err := mirror.DeleteAllObjects(); err != nil {
		return err
	}
	for item, err := range snapshot.Scan(ctx, prefix, quire.Recursive()) {
		if err == nil {
			err = downloadObject(ctx, snapshot, item.Key, mirror)
		}
		if err != nil {
			return err
		}
	}
	return mirror.CommitVersion(snapshot.Version())
}

func downloadObject(ctx context.Context, snapshot *quire.Snapshot, key string, mirror Mirror) error {
	body, err := snapshot.Open(ctx, key)
	if err != nil {
		return err
	}
	defer body.Close()
	return mirror.WriteObject(body)
}
