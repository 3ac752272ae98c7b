package s3gateway

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// Release 0.3.0 and earlier ones wrote no bucket records. Their buckets have a marker, or an object with S3 digests.
const (
	// bucketMigrationKey exists once those buckets have records.
	bucketMigrationKey        = keyspace.HiddenPrefix + "/migrations/bucket-records"
	bucketMigrationRetryDelay = time.Minute
)

func (s *Server) migrateBucketsUntilDone(ctx context.Context) {
	for err := s.migrateBuckets(ctx); err != nil && ctx.Err() == nil; err = s.migrateBuckets(ctx) {
		if !errors.Is(err, errRestoreInProgress) {
			s.logger.Warn("the migration of bucket records failed and will be repeated", "error", err)
		}
		lifetime.Sleep(ctx, bucketMigrationRetryDelay)
	}
}

func (s *Server) migrateBuckets(ctx context.Context) error {
	root := s.callers.root
	if _, err := root.Stat(ctx, bucketMigrationKey); !errors.Is(err, quire.ErrNotFound) {
		return err
	}
	if err := checkNoRestore(ctx, root); err != nil {
		return err
	}
	for item, err := range root.Scan(ctx, "") {
		r := &request{ctx: ctx, server: s, client: root, bucket: strings.TrimSuffix(item.Key, "/")}
		if err == nil && item.IsPrefix && r.bucket != "" && r.canHaveBucketRecord() {
			err = r.migrateBucket()
		}
		if err != nil {
			return err
		}
	}
	_, err := root.Put(ctx, bucketMigrationKey, nil, quire.WithContentType(uploadContentType))
	return err
}

func (r *request) migrateBucket() error {
	if _, err := r.client.Stat(r.ctx, r.getBucketRecordKey()); !errors.Is(err, quire.ErrNotFound) {
		return err
	}
	for item, err := range r.client.Scan(r.ctx, r.getBucketPrefix(), quire.Recursive()) {
		if err != nil {
			return err
		}
		if item.ContentType != markerContentType && item.Metadata[digestsName] == "" {
			continue
		}
		_, err = r.client.Transact(r.ctx, func(tx *quire.Tx) error {
			witness, err := r.readBucketWitness(r.ctx, tx)
			if err == nil && witness.key != r.getBucketRecordKey() {
				tx.Put(r.getBucketRecordKey(), nil, quire.WithContentType(markerContentType))
			}
			return err
		})
		if isNoSuchBucket(err) {
			return nil
		}
		return err
	}
	return nil
}
