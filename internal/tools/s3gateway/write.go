package s3gateway

import (
	"context"
	"strings"

	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"

	"github.com/palisade-docs/quire"
)

// writeTarget is the object that a put, a copy or a completion writes.
type writeTarget struct {
	key        string
	conditions conditions
	// markerKey is set if the bucket has a marker, which the object makes redundant.
	markerKey string
}

func (r *request) findTarget() (writeTarget, error) {
	target := writeTarget{key: r.getObjectKey(), conditions: r.parseConditions("")}
	hasMarker, err := r.findTargetBucket()
	if hasMarker {
		target.markerKey = r.getBucketPrefix()
	}
	return target, err
}

// prepareWrite makes the conditions part of tx.
func (t *writeTarget) prepareWrite(ctx context.Context, tx *quire.Tx) error {
	err := t.conditions.evaluateWrite(ctx, tx, t.key)
	if t.markerKey != "" {
		tx.Delete(t.markerKey)
	}
	return err
}

func (r *request) putObject() error {
	if r.getHeader(copySourceHeader) != "" {
		return r.copyObject()
	}
	stored, err := r.parseAttributes()
	if err != nil {
		return err
	}
	source, err := r.openChecksummedPayload("")
	if err != nil {
		return err
	}
	target, err := r.findTarget()
	if err != nil {
		return err
	}
	if source.size > maxSmallBodyBytes {
		// A condition that already fails spares the upload.
		if err := target.conditions.evaluateWrite(r.ctx, r.client, target.key); err != nil {
			return err
		}
	}
	return r.commitPayload(source, target.key, stored, target.prepareWrite)
}

// commitPayload puts the request's body at key, in a transaction that starts with prepare.
func (r *request) commitPayload(source *payload, key string, stored attributes, prepare func(context.Context, *quire.Tx) error) error {
	if err := r.resources.reserveBuffers(r.ctx, getBufferBytes(source.size)); err != nil {
		return err
	}
	written, err := r.storeBody(source, key, stored, prepare)
	if err == nil {
		r.setHeader("ETag", written.quoteETag())
		r.setChecksumHeaders(written)
	}
	return err
}

// storeBody puts source at key, in a transaction that starts with prepare.
func (r *request) storeBody(source *payload, key string, stored attributes, prepare func(context.Context, *quire.Tx) error) (digests, error) {
	body, err := r.receiveBody(source)
	if err != nil {
		return digests{}, err
	}
	defer body.upload.Release()
	return body.digests, r.runTransaction(func(ctx context.Context, tx *quire.Tx) error {
		if err := prepare(ctx, tx); err != nil {
			return err
		}
		body.addPut(tx, key, stored)
		return nil
	})
}

// parseCopySource returns the Quire key of the source of a copy.
func (r *request) parseCopySource() (string, error) {
	bucket, key, versionID, err := backend.ParseCopySource(r.getHeader(copySourceHeader))
	if err == nil {
		err = validateObjectName(bucket, key)
	}
	if err == nil {
		err = validateVersionID(key, versionID)
	}
	return bucket + "/" + key, err
}

// copyObject copies by reference, so it takes the same time for any size.
func (r *request) copyObject() error {
	sourceKey, err := r.parseCopySource()
	if err != nil {
		return err
	}
	var replacement attributes
	switch directive := r.getHeader("X-Amz-Metadata-Directive"); {
	case directive == "REPLACE":
		replacement, err = r.parseAttributes()
	case directive != "" && directive != "COPY":
		err = s3err.GetInvalidArgumentErr(s3err.InvalidArgMetadataDirective, directive)
	case sourceKey == r.getObjectKey():
		err = s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	}
	if err != nil {
		return err
	}
	target, err := r.findTarget()
	if err != nil {
		return err
	}
	var source quire.ObjectInfo
	err = r.runTransaction(func(ctx context.Context, tx *quire.Tx) (err error) {
		if source, err = tx.Stat(ctx, sourceKey); err != nil {
			return err
		}
		if err := r.validateCopy(&source); err != nil {
			return err
		}
		if err := target.prepareWrite(ctx, tx); err != nil {
			return err
		}
		options := []quire.TransferOption{quire.Overwrite()}
		if replacement.metadata != nil {
			delete(replacement.metadata, digestsName)
			if value, hasDigests := source.Metadata[digestsName]; hasDigests {
				replacement.metadata[digestsName] = value
			}
			options = append(options, quire.ReplaceAttributes(replacement.contentType, replacement.metadata))
		}
		tx.Copy(sourceKey, target.key, options...)
		return nil
	})
	if err != nil {
		return err
	}
	copied := getDigestsWithChecksum(&source)
	result := newWriteResult("CopyObjectResult", copied)
	result.LastModified, result.ChecksumType = formatXMLTime(source.WriteTime), copied.getChecksumType()
	return r.sendXML(result)
}

func (r *request) validateCopy(source *quire.ObjectInfo) error {
	stored := getDigestsWithChecksum(source).algorithm
	if requested := r.getHeader("X-Amz-Checksum-Algorithm"); requested != "" && !strings.EqualFold(requested, string(stored)) {
		return newNotImplementedError("a copy that changes the checksum algorithm from %s to %s", stored, requested)
	}
	return r.parseConditions(copySourceHeader + "-").evaluateCopySource(source)
}
