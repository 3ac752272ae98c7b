package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/palisade-docs/quire"
)

// snapshotBodies reads the bodies of a snapshot: by reference if it has a hold, and otherwise by key while the snapshot is open.
type snapshotBodies struct {
	snapshot *quire.Snapshot
	// hold is nil before the upgrade to release 0.7.0 is finalized, and at the limit of holds.
	hold *quire.BodyHold
}

// holdBodies returns a result that the caller must release.
func holdBodies(ctx context.Context, snapshot *quire.Snapshot, warn func(string)) (snapshotBodies, error) {
	hold, err := snapshot.HoldBodies(ctx)
	if coded, isCoded := errors.AsType[*quire.Error](err); isCoded && coded.Code == quire.CodeUnknownEndpoint {
		err = nil
	} else if errors.Is(err, quire.ErrTooLarge) {
		warn(fmt.Sprintf("%v; pinning version %d until the end instead", err, snapshot.Version()))
		err = nil
	}
	return snapshotBodies{snapshot, hold}, err
}

func (b snapshotBodies) releaseHold() {
	if b.hold != nil {
		b.hold.Close()
	}
}

// readBodies returns the verified small bodies of objects. references has the one of each, if there is a hold.
func (b snapshotBodies) readBodies(ctx context.Context, objects []*quire.ObjectInfo, references []quire.BodyReference) (bodies [][]byte, err error) {
	if b.hold == nil {
		return b.readBodiesByKey(ctx, objects)
	}
	if bodies, err = b.hold.ReadBodies(ctx, references); err != nil {
		return nil, err
	}
	for index, info := range objects {
		if actual := sha256.Sum256(bodies[index]); actual != info.SHA256 {
			return nil, fmt.Errorf("the body of key %q at version %d has SHA-256 %x, expected %x", info.Key, b.snapshot.Version(), actual, info.SHA256)
		}
	}
	return bodies, nil
}

func (b snapshotBodies) readBodiesByKey(ctx context.Context, objects []*quire.ObjectInfo) (bodies [][]byte, err error) {
	results, err := b.snapshot.Read(ctx, quire.Reads{Gets: listKeys(objects)})
	if err != nil {
		return nil, err
	}
	for index, object := range results.Gets {
		if object == nil {
			return nil, fmt.Errorf("key %q is listed at version %d, but a read at that version did not find it", objects[index].Key, results.Version)
		}
		bodies = append(bodies, object.Body)
	}
	return bodies, nil
}

func listKeys(objects []*quire.ObjectInfo) []string {
	keys := make([]string, len(objects))
	for index, info := range objects {
		keys[index] = info.Key
	}
	return keys
}

// newStream returns the stream of the large body of key. reference is ignored without a hold.
func (b snapshotBodies) newStream(key string, reference quire.BodyReference) bodyStream {
	return func(ctx context.Context, destination io.Writer, offset int64) error {
		if b.hold != nil {
			return b.hold.WriteBody(ctx, destination, reference, offset)
		}
		body, err := b.snapshot.OpenRange(ctx, key, offset, -1)
		if err != nil {
			return err
		}
		defer body.Close()
		_, err = body.WriteTo(destination)
		return err
	}
}
