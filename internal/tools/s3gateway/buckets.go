package s3gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
)

// A bucket exists while it has a record, or any key starts with "NAME/". The record is the hidden key
// "NAME/", which CreateBucket or the first S3 put writes, and only DeleteBucket removes.
//
// Native listings lack hidden keys. For them an empty bucket has a marker at the key
// "NAME/" itself, which the transaction that writes its first object deletes, and the one that
// deletes its last object writes again. A bucket with objects therefore consists of only those.
const markerContentType = "application/x-quire-s3-bucket"

const (
	// bucketIDName is the metadata of a record that tells the bucket from earlier ones of its name.
	// A bucket that CreateBucket did not record has none.
	bucketIDName = internalNamePrefix + "bucket-id"
	// witnessOffset is how far into a bucket a delete looks for a key that outlives it. Tools delete
	// in key order, so a delete that depended on the first key would conflict with most others.
	witnessOffset = 64
)

var errWitnessDeleted = errors.New("the key that keeps the bucket is deleted or replaced")

func (r *request) getBucketRecordKey() string { return keyspace.HiddenPrefix + r.getBucketPrefix() }

// canHaveBucketRecord is false for a native prefix that is too long for a record.
func (r *request) canHaveBucketRecord() bool { return len(r.getBucketRecordKey()) <= quire.MaxKeyBytes }

// getBucketID takes nil for an absent record.
func getBucketID(record *quire.ObjectInfo) string {
	if record == nil {
		return ""
	}
	return record.Metadata[bucketIDName]
}

// isInsideBucket reports whether the token's prefix is a part of the bucket. Such a token cannot
// read the marker, so for it the bucket always exists.
func (r *request) isInsideBucket() bool {
	return len(r.tokenPrefix) > len(r.bucket)+1 && strings.HasPrefix(r.tokenPrefix, r.getBucketPrefix())
}

func (r *request) isMarker(info *quire.ObjectInfo) bool {
	return info.Key == r.getBucketPrefix() && info.Size == 0
}

// deleteBucketMarker takes the object at the marker's key, or nil.
func deleteBucketMarker(tx *quire.Tx, marker *quire.ObjectInfo) {
	if marker != nil && marker.Size == 0 && marker.ContentType == markerContentType {
		tx.Delete(marker.Key)
	}
}

func (r *request) newNoSuchBucketError() error {
	return s3err.GetBucketErr(s3err.ErrNoSuchBucket, r.bucket)
}

// listFirstKeys returns 1 to limit objects from the start of the bucket, or NoSuchBucket. It includes those of an unfinished
// restore, since that of one folder must not refuse the requests for other keys.
func (r *request) listFirstKeys(ctx context.Context, reader quire.Reader, limit int) ([]quire.ObjectInfo, error) {
	listing, err := reader.List(api.WithIgnoredRestore(ctx), r.getBucketPrefix(), quire.Recursive(), quire.WithLimit(limit))
	if err != nil {
		return nil, err
	}
	if len(listing.Entries) == 0 {
		return nil, r.newNoSuchBucketError()
	}
	return listing.Entries, nil
}

func isNoSuchBucket(err error) bool {
	failure, isConverted := errors.AsType[s3err.S3Error](err)
	return isConverted && failure.BaseError().Code == "NoSuchBucket"
}

func (r *request) requireBucket() error {
	if r.isInsideBucket() {
		return nil
	}
	_, err := r.findBucketWitness()
	return err
}

// findWitnessKey reserves memory only during its listing, unless the request has a reservation that covers it.
func (r *request) findWitnessKey() (string, error) {
	if r.resources.bufferTicket.GetCost() == 0 {
		if err := r.resources.reserveBuffers(r.ctx, smallRequestBytes); err != nil {
			return "", err
		}
		defer r.resources.releaseBuffers()
	}
	entries, err := r.listFirstKeys(r.ctx, r.client, witnessOffset)
	if err != nil {
		return "", err
	}
	// The key shares its memory with the page.
	return strings.Clone(entries[len(entries)-1].Key), nil
}

// commitDeletes commits deleteKeys, with a marker if no key of the bucket remains. deleteKeys may return errObjectPromoted.
func (r *request) commitDeletes(deleteKeys func(ctx context.Context, tx *quire.Tx) error) error {
	if r.isInsideBucket() {
		return r.runTransaction(func(ctx context.Context, tx *quire.Tx) error { return ignorePromotion(deleteKeys(ctx, tx)) })
	}
	witnessKey, err := r.findWitnessKey()
	if isNoSuchBucket(err) {
		// Only its record can hold the bucket.
		r.restrictGroupClass("in an empty bucket")
		return r.runTransaction(func(ctx context.Context, tx *quire.Tx) error {
			if _, err := r.readBucketWitness(ctx, tx); err != nil {
				return err
			}
			return ignorePromotion(deleteKeys(ctx, tx))
		})
	}
	if err != nil {
		return err
	}
	deleteWithMarker := func(ctx context.Context, tx *quire.Tx) error {
		if _, err := r.readBucketWitness(ctx, tx); err != nil {
			return err
		}
		if err := deleteKeys(ctx, tx); err != nil {
			return ignorePromotion(err)
		}
		return r.putMarkerIfEmpty(ctx, tx)
	}
	// A request with a group class deletes its key unconditionally.
	if r.groupClass == "" || witnessKey != r.getObjectKey() {
		var witnessVersion quire.Version
		_, err = r.commitWithFallback(func(ctx context.Context, tx *quire.Tx) error {
			if err := deleteKeys(ctx, tx); err != nil {
				return ignorePromotion(err)
			}
			witness, err := tx.Stat(api.WithIgnoredRestore(ctx), witnessKey)
			// A witness that others keep writing would win every conflict, whereas the listing of deleteWithMarker waits for a turn.
			if witnessVersion = cmp.Or(witnessVersion, witness.Version); errors.Is(err, quire.ErrNotFound) || err == nil && witness.Version != witnessVersion {
				return errWitnessDeleted
			}
			return err
		}, deleteWithMarker)
		return err
	}
	r.restrictGroupClass("with a marker")
	return r.runTransaction(deleteWithMarker)
}

func (r *request) putMarkerIfEmpty(ctx context.Context, tx *quire.Tx) error {
	if _, err := r.listFirstKeys(ctx, tx, 1); !isNoSuchBucket(err) {
		return err
	}
	tx.Put(r.getBucketPrefix(), nil, quire.WithContentType(markerContentType))
	return nil
}

// validateBucketConfiguration accepts only a LocationConstraint, since the cluster serves every region.
func (r *request) validateBucketConfiguration() error {
	source, err := r.openChecksummedPayload("")
	if err != nil || source.size == 0 {
		return err
	}
	var document struct {
		XMLName            xml.Name `xml:"CreateBucketConfiguration"`
		LocationConstraint string
		UnknownElements    []element `xml:",any"`
	}
	if err = r.readDocument(source, &document); err == nil && len(document.UnknownElements) > 0 {
		return newNotImplementedError("the element %s of a bucket configuration", document.UnknownElements[0].XMLName.Local)
	}
	if source.isChunked && source.readBytes == 0 && errors.Is(r.wire.err, io.EOF) {
		return nil
	}
	return err
}

func (r *request) createBucket() error {
	if err := r.validateBucketConfiguration(); err != nil {
		return err
	}
	// As in S3, the creation of an existing bucket succeeds only in defaultRegion, and changes nothing.
	var errExists error
	if r.region != defaultRegion || r.isTokenReadOnly {
		errExists = s3err.GetBucketErr(s3err.ErrBucketAlreadyOwnedByYou, r.bucket)
	}
	if r.setHeader("Location", "/"+escapeURLText(r.bucket)); r.isInsideBucket() {
		return errExists
	}
	return r.runTransaction(func(ctx context.Context, tx *quire.Tx) error {
		switch _, err := r.readBucketWitness(ctx, tx); {
		case err == nil:
			return errExists
		case !isNoSuchBucket(err):
			return err
		case !utils.IsValidBucketName(r.bucket):
			return s3err.GetBucketErr(s3err.ErrInvalidBucketName, r.bucket)
		}
		tx.Put(r.getBucketPrefix(), nil, quire.WithContentType(markerContentType))
		tx.Put(r.getBucketRecordKey(), nil, quire.WithContentType(markerContentType), quire.WithMetadata(map[string]string{bucketIDName: rand.Text()}))
		return nil
	})
}

// deleteBucket also aborts the bucket's multipart uploads.
func (r *request) deleteBucket() error {
	r.response.status = http.StatusNoContent
	var expectedID string
	_, err := r.commitBucketDeletion(func(_ context.Context, tx *quire.Tx, bucketID string) error {
		expectedID = bucketID
		tx.DeletePrefix(r.getBucketRecordKey())
		return nil
	})
	if !errors.Is(err, quire.ErrTooLarge) {
		return err
	}
	// The bucket is empty, but has more hidden keys than one transaction can delete.
	// Its scan needs no guard against a stall, because the id protects a newer bucket of the same name.
	r.guard = latewrite.NewGuard(r.wire.connection, transactionTimeout, time.Now(), 0)
	version, err := r.commitBucketDeletion(func(ctx context.Context, tx *quire.Tx, bucketID string) error {
		if bucketID != expectedID {
			return r.newNoSuchBucketError()
		}
		return r.deleteAllButReceipts(ctx, tx)
	})
	if err != nil {
		return err
	}
	if err := r.deleteReceipts(version); err != nil {
		r.server.logger.Warn("the receipts of a deleted bucket stay until they expire", "bucket", r.bucket, "error", err)
	}
	return nil
}

func (r *request) commitBucketDeletion(deleteHiddenKeys func(ctx context.Context, tx *quire.Tx, bucketID string) error) (quire.Version, error) {
	return r.commitTransaction(func(ctx context.Context, tx *quire.Tx) error {
		witness, err := r.readBucketWitness(ctx, tx)
		if err != nil {
			return err
		}
		for item, err := range tx.Scan(ctx, r.getBucketPrefix(), quire.Recursive()) {
			if err != nil {
				return err
			}
			if !r.isMarker(&item.ObjectInfo) && !isUploadState(&item.ObjectInfo) {
				return s3err.GetBucketErr(s3err.ErrBucketNotEmpty, r.bucket)
			}
		}
		if err := endVersioning(ctx, r, tx, witness); err != nil {
			return err
		}
		// Writes in flight depend on the marker's key, also if it is absent.
		tx.Delete(r.getBucketPrefix())
		tx.DeletePrefix(r.getBucketPrefix())
		err = deleteHiddenKeys(ctx, tx, witness.bucketID)
		r.recordBucketDeletion(tx)
		return err
	})
}

func (r *request) headBucket() error {
	r.setHeader("x-amz-bucket-region", r.region)
	return r.requireBucket()
}

func (r *request) getBucketLocation() error {
	if err := r.requireBucket(); err != nil {
		return err
	}
	var location s3response.LocationConstraint
	if r.region != defaultRegion {
		location.Value = &r.region
	}
	return r.sendXML(location)
}
