package s3gateway

import (
	"context"
	"encoding/xml"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// A bucket exists while any key starts with "NAME/". An empty bucket is held by a marker at the key
// "NAME/" itself, which the transaction that writes its first object deletes, and the one that
// deletes its last object writes again. A bucket with objects therefore consists of only those.
const markerContentType = "application/x-quire-s3-bucket"

const (
	bucketCacheDuration  = time.Second
	maxCachedBucketCount = 10_000
	// witnessOffset is how far into a bucket a delete looks for a key that outlives it. Tools delete
	// in key order, so a delete that depended on the first key would conflict with most others.
	witnessOffset = 64
)

var errWitnessDeleted = errors.New("the key that keeps the bucket is deleted")

// bucketCache holds a key of each bucket that recently had keys and no marker, which spares a put one read.
type bucketCache struct {
	mutex     sync.Mutex
	witnesses map[string]bucketWitness
}

type bucketWitness struct {
	key      string
	readTime time.Time
}

// getWitnessKey returns "" for a bucket without a recent entry.
func (c *bucketCache) getWitnessKey(bucket string) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if witness := c.witnesses[bucket]; time.Since(witness.readTime) < bucketCacheDuration {
		return witness.key
	}
	return ""
}

func (c *bucketCache) addBucket(bucket, witnessKey string, readTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.witnesses == nil || len(c.witnesses) >= maxCachedBucketCount {
		c.witnesses = map[string]bucketWitness{}
	}
	c.witnesses[strings.Clone(bucket)] = bucketWitness{key: strings.Clone(witnessKey), readTime: readTime}
}

func (c *bucketCache) removeBucket(bucket string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.witnesses, bucket)
}

// isInsideBucket reports whether the token's prefix is a part of the bucket. Such a token cannot
// read the marker, so for it the bucket always exists.
func (r *request) isInsideBucket() bool {
	return len(r.tokenPrefix) > len(r.bucket)+1 && strings.HasPrefix(r.tokenPrefix, r.getBucketPrefix())
}

func (r *request) isMarker(info *quire.ObjectInfo) bool {
	return info.Key == r.getBucketPrefix() && info.Size == 0
}

func (r *request) newNoSuchBucketError() error {
	return s3err.GetBucketErr(s3err.ErrNoSuchBucket, r.bucket)
}

// listFirstKeys returns 1 to limit objects from the start of the bucket, or NoSuchBucket.
func (r *request) listFirstKeys(ctx context.Context, reader quire.Reader, limit int) ([]quire.ObjectInfo, error) {
	listing, err := reader.List(ctx, r.getBucketPrefix(), quire.Recursive(), quire.WithLimit(limit))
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

// findBucket returns NoSuchBucket, or the first key of the bucket if the token may read it.
func (r *request) findBucket() (witnessKey string, err error) {
	if r.isInsideBucket() {
		return "", nil
	}
	readTime := time.Now()
	entries, err := r.listFirstKeys(r.ctx, r.client, 1)
	if err != nil {
		return "", err
	}
	if !r.isMarker(&entries[0]) {
		r.server.occupiedBuckets.addBucket(r.bucket, entries[0].Key, readTime)
	}
	return entries[0].Key, nil
}

func (r *request) requireBucket() error {
	_, err := r.findBucket()
	return err
}

// findTargetBucket is findBucket for a write of r.key, with an answer that may be a second old.
func (r *request) findTargetBucket() (witnessKey string, err error) {
	if !strings.HasPrefix(r.getObjectKey(), r.tokenPrefix) {
		// The cluster would refuse only the commit, after the whole upload.
		return "", s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	if witnessKey = r.server.occupiedBuckets.getWitnessKey(r.bucket); witnessKey != "" && !r.isInsideBucket() {
		return witnessKey, nil
	}
	return r.findBucket()
}

// explainAbsence turns the absence of an object into NoSuchBucket if that is the cause.
func (r *request) explainAbsence(err error) error {
	if errors.Is(err, quire.ErrNotFound) && r.server.occupiedBuckets.getWitnessKey(r.bucket) == "" {
		if bucketErr := r.requireBucket(); bucketErr != nil {
			return bucketErr
		}
	}
	return err
}

// commitDeletes commits deleteKeys, with a marker if no key of the bucket remains.
func (r *request) commitDeletes(deleteKeys func(ctx context.Context, tx *quire.Tx) error) error {
	if r.isInsideBucket() {
		return r.runTransaction(deleteKeys)
	}
	entries, err := r.listFirstKeys(r.ctx, r.client, witnessOffset)
	if err != nil {
		return err
	}
	err = r.runTransaction(func(ctx context.Context, tx *quire.Tx) error {
		if err := deleteKeys(ctx, tx); err != nil {
			return err
		}
		_, err := tx.Stat(ctx, entries[len(entries)-1].Key)
		if errors.Is(err, quire.ErrNotFound) {
			return errWitnessDeleted
		}
		return err
	})
	if !errors.Is(err, errWitnessDeleted) {
		return err
	}
	defer r.server.occupiedBuckets.removeBucket(r.bucket)
	return r.runTransaction(func(ctx context.Context, tx *quire.Tx) error {
		if _, err := r.listFirstKeys(ctx, tx, 1); err != nil {
			return err
		}
		if err := deleteKeys(ctx, tx); err != nil {
			return err
		}
		_, err := r.putMarkerIfEmpty(ctx, tx)
		return err
	})
}

func (r *request) putMarkerIfEmpty(ctx context.Context, tx *quire.Tx) (isEmpty bool, err error) {
	if _, err = r.listFirstKeys(ctx, tx, 1); !isNoSuchBucket(err) {
		return false, err
	}
	tx.Put(r.getBucketPrefix(), nil, quire.WithContentType(markerContentType))
	return true, nil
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
	return err
}

func (r *request) createBucket() error {
	if err := r.validateBucketConfiguration(); err != nil {
		return err
	}
	errExists := s3err.GetBucketErr(s3err.ErrBucketAlreadyOwnedByYou, r.bucket)
	if r.isInsideBucket() {
		return errExists
	}
	defer r.server.occupiedBuckets.removeBucket(r.bucket)
	r.setHeader("Location", "/"+escapeURLText(r.bucket))
	return r.runTransaction(func(ctx context.Context, tx *quire.Tx) error {
		switch isEmpty, err := r.putMarkerIfEmpty(ctx, tx); {
		case err != nil:
			return err
		case !isEmpty:
			return errExists
		case !utils.IsValidBucketName(r.bucket):
			return s3err.GetBucketErr(s3err.ErrInvalidBucketName, r.bucket)
		}
		return nil
	})
}

// deleteBucket also aborts the bucket's multipart uploads.
func (r *request) deleteBucket() error {
	defer r.server.occupiedBuckets.removeBucket(r.bucket)
	r.exchange.Status(http.StatusNoContent)
	return r.runTransaction(func(ctx context.Context, tx *quire.Tx) error {
		isFound := false
		for item, err := range tx.Scan(ctx, r.getBucketPrefix(), quire.Recursive()) {
			if err != nil {
				return err
			}
			if !r.isMarker(&item.ObjectInfo) && !isUploadState(&item.ObjectInfo) {
				return s3err.GetBucketErr(s3err.ErrBucketNotEmpty, r.bucket)
			}
			isFound = true
		}
		if !isFound {
			return r.newNoSuchBucketError()
		}
		// Writes in flight depend on the marker's key, also if it is absent.
		tx.Delete(r.getBucketPrefix())
		tx.DeletePrefix(r.getBucketPrefix())
		tx.DeletePrefix(keyspace.HiddenPrefix + r.getBucketPrefix())
		return nil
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

// getBucketVersioning states that versioning was never enabled.
func (r *request) getBucketVersioning() error {
	if err := r.requireBucket(); err != nil {
		return err
	}
	return r.sendXML(s3response.GetBucketVersioningOutput{})
}

func (r *request) listBuckets() error {
	limit, err := utils.ParseMaxLimiter(r.getQuery("max-buckets"), utils.LimiterTypeMaxBuckets)
	if err != nil {
		return err
	}
	result := s3response.ListAllMyBucketsResult{Prefix: r.getQuery("prefix"), Owner: s3response.CanonicalUser{ID: ownerID}}
	if region := r.getQuery("bucket-region"); region != "" && region != r.region {
		return r.sendXML(result)
	}
	buckets := &result.Buckets.Bucket
	addBucket := func(name string) {
		if omitUnlessXMLText(name) != "" && strings.HasPrefix(name, result.Prefix) {
			// A bucket is only a prefix, which has no creation time.
			*buckets = append(*buckets, s3response.ListAllMyBucketsEntry{Name: name, BucketRegion: r.region, CreationDate: time.Unix(0, 0)})
		}
	}
	var isOneBucket bool
	if r.bucket, _, isOneBucket = strings.Cut(r.tokenPrefix, "/"); isOneBucket {
		if err := r.requireBucket(); err == nil {
			addBucket(r.bucket)
		} else if !isNoSuchBucket(err) {
			return err
		}
		return r.sendXML(result)
	}
	start := ""
	if previous := r.getQuery("continuation-token"); previous != "" {
		start = getPrefixEnd(previous + "/")
	}
	for item, err := range r.client.Scan(r.ctx, r.tokenPrefix, quire.StartingAt(max(start, result.Prefix))) {
		if err != nil {
			return err
		}
		if !strings.HasPrefix(item.Key, result.Prefix) {
			break
		}
		if !item.IsPrefix {
			continue
		}
		if len(*buckets) == int(limit) {
			result.ContinuationToken = (*buckets)[limit-1].Name
			break
		}
		addBucket(strings.TrimSuffix(item.Key, "/"))
	}
	return r.sendXML(result)
}
