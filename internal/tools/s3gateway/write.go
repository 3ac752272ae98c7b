package s3gateway

import (
	"cmp"
	"context"
	"strings"

	"github.com/versity/versitygw/s3err"

	"github.com/palisade-docs/quire"
)

// writeTarget is the object that a put, a copy or a completion writes.
type writeTarget struct {
	request    *request
	key        string
	conditions conditions
	// bucketID is that of the bucket when the request began.
	bucketID string
	witness  bucketWitness
}

// canWriteObject reports whether the caller's token may write the object of the request.
func (r *request) canWriteObject() bool {
	return !r.isTokenReadOnly && strings.HasPrefix(r.getObjectKey(), r.tokenPrefix)
}

func (r *request) findTarget() (writeTarget, error) {
	if !r.canWriteObject() {
		// The cluster would refuse only the commit, after the whole upload, and its write group would wait for it.
		return writeTarget{}, s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	r.writtenKeys = []string{r.getObjectKey()}
	witness, err := r.readInitialWitness()
	return writeTarget{request: r, key: r.getObjectKey(), conditions: r.parseConditions(""), bucketID: witness.bucketID, witness: witness}, err
}

// readState returns the target and the bucket's marker, each nil if absent, or NoSuchBucket. It
// makes tx depend on the marker's key, which every DeleteBucket writes, and adds a missing bucket record.
func (t *writeTarget) readState(ctx context.Context, tx *quire.Tx) (current, marker *quire.ObjectInfo, err error) {
	r, keys := t.request, []string{t.key}
	if !r.isInsideBucket() {
		if keys = append(keys, r.getBucketPrefix()); r.canHaveBucketRecord() {
			keys = append(keys, r.getBucketRecordKey())
		}
	}
	results, err := tx.Read(ctx, quire.Reads{Stats: keys})
	if err != nil {
		return nil, nil, err
	}
	var infos [3]*quire.ObjectInfo
	copy(infos[:], results.Stats)
	current, marker, record := infos[0], infos[1], infos[2]
	if record == nil || record.Version != t.witness.version {
		if err := t.checkWitness(ctx); err != nil {
			return nil, nil, err
		}
	}
	switch {
	case r.isInsideBucket():
		return current, nil, nil
	case getBucketID(record) != t.bucketID:
		return nil, nil, r.newNoSuchBucketError()
	case cmp.Or(current, marker, record) == nil:
		// This read is outside tx, so that the writes of other keys cause no conflict.
		err = r.requireBucket()
	}
	if record == nil && r.canHaveBucketRecord() {
		tx.Put(r.getBucketRecordKey(), nil, quire.WithContentType(markerContentType))
	}
	return current, marker, err
}

// prepareWrite makes the bucket and the conditions part of tx, and completes the new object's metadata.
func (t *writeTarget) prepareWrite(ctx context.Context, tx *quire.Tx, metadata map[string]string) error {
	current, marker, err := t.readState(ctx, tx)
	if err != nil {
		return err
	}
	deleteBucketMarker(tx, marker)
	if changes := t.witness.config.Versioning; changes.isSuspended() {
		// The suspension may have followed setGroupClass.
		t.request.groupClass = ""
		if err := replaceNullVersion(ctx, tx, versionIndex{client: t.request.client, changes: changes}, t.key); err != nil {
			return err
		}
	}
	if current != nil {
		t.request.guard.RecordKeyVersion(current.Version)
	}
	tx.DependOnDestination(t.key)
	recordReplacedTime(metadata, current)
	return t.request.requireConditions(t.conditions, current)
}

// setGroupClass has no effect while versioning is suspended: each write then erases its predecessor, which a member of a group does not see.
func (t *writeTarget) setGroupClass(groupClass string) {
	if !t.witness.config.Versioning.isSuspended() {
		t.request.groupClass = groupClass
	}
}

// setVersionHeader states the id of the object that was written at version. As in S3, a null version gets no header.
func (t *writeTarget) setVersionHeader(version quire.Version) {
	if changes := t.witness.config.Versioning; changes.isEnabledAt(version) {
		t.request.setHeader(versionIDHeader, changes.formatLatestID(version))
	}
}

// precheckConditions spares an upload if a condition already fails.
func (t *writeTarget) precheckConditions() error {
	if t.conditions == (conditions{}) {
		return nil
	}
	results, err := t.request.client.Read(t.request.ctx, quire.Reads{Stats: []string{t.key}})
	if err != nil {
		return err
	}
	return t.request.requireConditions(t.conditions, results.Stats[0])
}

func (r *request) putObject() error {
	if checksumType := r.getHeader("X-Amz-Checksum-Type"); checksumType != "" && checksumType != "FULL_OBJECT" {
		return newNotImplementedError("the checksum type %q for a single put", checksumType)
	}
	stored, err := r.parseAttributes()
	if err != nil {
		return err
	}
	source, err := r.openObjectPayload("")
	if err != nil {
		return err
	}
	target, err := r.findTarget()
	if err != nil {
		return err
	}
	if source.size > maxSmallBodyBytes {
		if err := target.precheckConditions(); err != nil {
			return err
		}
	}
	r.queueWrite()
	switch target.conditions {
	case conditions{}:
		target.setGroupClass(unconditionalClass)
	case conditions{ifMatch: "*"}:
		target.setGroupClass("put of an existing key")
	}
	err = r.commitPayload(source, target.key, stored, func(ctx context.Context, tx *quire.Tx) error {
		return target.prepareWrite(ctx, tx, stored.metadata)
	})
	target.setVersionHeader(r.committedVersion)
	return err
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
	r.writtenKeys = []string{key}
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
