package s3gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

// bucketWitness is the record of a bucket at snapshot, or else its first key. Every deletion of the bucket
// removes it. The zero value stands for an absent bucket.
type bucketWitness struct {
	key, bucketID     string
	version, snapshot quire.Version
	config            bucketConfig
}

// readBucketWitness returns NoSuchBucket if there is none. The token of tx must cover the bucket.
func (r *request) readBucketWitness(ctx context.Context, tx *quire.Tx) (bucketWitness, error) {
	info, err := quire.ObjectInfo{}, quire.ErrNotFound
	if r.canHaveBucketRecord() {
		info, err = tx.Stat(ctx, r.getBucketRecordKey())
	}
	bucketID, config := getBucketID(&info), parseBucketConfig(&info)
	if errors.Is(err, quire.ErrNotFound) {
		var entries []quire.ObjectInfo
		// A restore of the whole bucket refuses this read.
		if _, err := tx.Read(ctx, quire.Reads{Stats: []string{r.getBucketPrefix()}}); err != nil {
			return bucketWitness{}, err
		} else if entries, err = r.listFirstKeys(ctx, tx, 1); err != nil {
			return bucketWitness{}, err
		}
		info, err = entries[0], nil
	}
	if err != nil {
		return bucketWitness{}, err
	}
	snapshot, err := tx.GetSnapshot(ctx)
	return bucketWitness{key: info.Key, bucketID: bucketID, version: info.Version, snapshot: snapshot, config: config}, err
}

// findBucketWitness reads at a fresh snapshot. For a token inside the bucket, its absence is no error.
func (r *request) findBucketWitness() (bucketWitness, error) {
	client := r.client
	if r.isInsideBucket() {
		client = r.server.callers.root
	}
	tx := client.Begin()
	defer tx.Rollback()
	defer r.observeSnapshot(tx)
	witness, err := r.readBucketWitness(r.ctx, tx)
	if isNoSuchBucket(err) && r.isInsideBucket() {
		return witness, nil
	}
	return witness, err
}

// readInitialWitness returns the result of its first call, which must precede the first read of the body.
// A write then notices each DeleteBucket that commits while the gateway waits for the caller.
func (r *request) readInitialWitness() (bucketWitness, error) {
	if r.getInitialWitness == nil {
		r.getInitialWitness = sync.OnceValues(r.findBucketWitness)
	}
	return r.getInitialWitness()
}

// checkWitness returns NoSuchBucket if the bucket was deleted after the snapshot of t.witness, which otherwise advances.
func (t *writeTarget) checkWitness(ctx context.Context) error {
	r, previous := t.request, t.witness
	current, err := r.findBucketWitness()
	switch {
	case err != nil:
		return err
	case previous.key == "": // The bucket may have been created and configured since.
	case current.key == previous.key && current.version == previous.version:
	case current.bucketID != previous.bucketID:
		return r.newNoSuchBucketError()
	default:
		if isDeleted, err := r.isBucketDeletedSince(ctx, previous, current.snapshot); err != nil {
			return newError(http.StatusServiceUnavailable, "ServiceUnavailable", "The bucket may have been deleted during the write, and the change journal cannot tell: %s. Send it again.", errcode.From(err).Message)
		} else if isDeleted {
			return r.newNoSuchBucketError()
		}
	}
	t.witness = current
	return nil
}

// getBucketDeletionKey returns a hidden key that never exists, and that only DeleteBucket writes.
// A bucket name may be too long for it.
func (r *request) getBucketDeletionKey() (key string, isValid bool) {
	key = r.getBucketRecordKey() + ".quire-s3/deleted"
	return key, len(key) <= quire.MaxKeyBytes
}

func (r *request) recordBucketDeletion(tx *quire.Tx) {
	if key, isValid := r.getBucketDeletionKey(); isValid {
		tx.Delete(key)
	}
}

// isBucketDeletedSince reports whether a DeleteBucket has followed the snapshot of witness.
func (r *request) isBucketDeletedSince(ctx context.Context, witness bucketWitness, through quire.Version) (bool, error) {
	root, tombstone := r.server.callers.root, keyspace.FormatPrefixTombstone(r.getBucketPrefix())
	if key, isValid := r.getBucketDeletionKey(); isValid {
		tombstone = key
	}
	if info, err := root.Stat(api.WithIgnoredRestore(ctx), witness.key); err == nil && info.Version == witness.version {
		return false, nil
	}
	// Within the conflict window a commit answers at once, whereas a watch without changes waits 2 s.
	tx := root.Begin(quire.AtSnapshot(witness.snapshot))
	defer tx.Rollback()
	tx.DependOnKey(tombstone)
	if _, err := tx.Commit(ctx); err == nil || errors.Is(err, quire.ErrConflict) {
		return err != nil, nil
	}
	for event, err := range root.Watch(ctx, tombstone, quire.AfterVersion(witness.snapshot), quire.WithProgressEvents()) {
		isDeleted := slices.ContainsFunc(event.Changes, func(change quire.Change) bool { return change.Key == tombstone })
		if isDeleted || err != nil || event.Version >= through {
			return isDeleted, err
		}
	}
	return false, errcode.New(errcode.Unavailable, "the watch ended before version %d", through)
}
