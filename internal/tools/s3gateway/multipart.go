package s3gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// A multipart upload is a set of hidden keys. They start with keyspace.HiddenPrefix and the upload's
// scope, which is the longer of the bucket's prefix and the token's:
//
//	.quire-s3/uploads/ID        an empty record whose metadata describes the future object
//	.quire-s3/parts/ID/NUMBER   the body of one part
//	.quire-s3/age/ID            an empty stamp with the log time at which the upload was found idle
//	.quire-s3/done/ID           an empty receipt with the result of the completion, which replaces the rest
//
// Release 0.1.0 stored records and parts as ordinary keys, directly under the scope. The ids of
// those uploads lack hiddenIDSuffix.
const (
	internalDirectory = keyspace.S3Directory
	recordsDirectory  = keyspace.S3UploadsDirectory
	partsDirectory    = keyspace.S3PartsDirectory
	stampsDirectory   = keyspace.S3StampsDirectory
	receiptsDirectory = keyspace.S3ReceiptsDirectory
	hiddenIDSuffix    = "-h"
	uploadContentType = "application/x-quire-s3-upload"
)

// maxUploadMetadataBytes leaves room for the digests, the upload id and the replaced time that a completion adds.
const maxUploadMetadataBytes = keyspace.MaxMetadataBytes - 300

// Names of the metadata that a record has in addition to that of the future object.
const (
	recordNamePrefix       = internalNamePrefix + "upload:"
	recordKeyName          = keyspace.S3UploadKeyName
	recordContentTypeName  = recordNamePrefix + "content-type"
	recordAlgorithmName    = recordNamePrefix + "checksum-algorithm"
	recordChecksumTypeName = recordNamePrefix + "checksum-type"
)

const (
	maxPartNumber    = 10_000
	partNumberDigits = 5
	maxPartBytes     = 5 << 30
	maxUploadIDBytes = 64
)

// multipartUpload is an upload in progress.
type multipartUpload struct {
	id, recordKey, partsPrefix, stampKey, receiptKey string
	// objectKey is relative to the bucket.
	objectKey string
	// metadata is that of the record.
	metadata map[string]string
}

// ordinaryPartPattern matches the key of a part of release 0.1.0.
var ordinaryPartPattern = regexp.MustCompile(regexp.QuoteMeta(partsDirectory) + `[^/]+/[0-9]{5}$`)

func isOrdinaryPart(key, contentType string) bool {
	return contentType == uploadContentType && ordinaryPartPattern.MatchString(key)
}

// isUploadState reports whether info is a record or a part. No S3 caller can write such an object.
func isUploadState(info *quire.ObjectInfo) bool {
	if info.ContentType != uploadContentType {
		return false
	}
	_, _, isRecord := parseStateKey(info.Key, recordsDirectory)
	return isRecord && info.Metadata[recordKeyName] != "" || isOrdinaryPart(info.Key, info.ContentType) && info.Metadata[digestsName] != ""
}

// validateObjectType refuses an object that listings would take for a part.
func (r *request) validateObjectType(contentType string) error {
	if isOrdinaryPart(r.getObjectKey(), contentType) {
		return newInvalidArgumentError("The Content-Type %s is reserved for the parts of multipart uploads under %s.", contentType, partsDirectory)
	}
	return nil
}

// getUploadScope returns the scope of the uploads that the caller can see.
func (r *request) getUploadScope() string {
	if r.isInsideBucket() {
		return r.tokenPrefix
	}
	return r.getBucketPrefix()
}

func newMultipartUpload(scope, id string) *multipartUpload {
	stampKey, receiptKey := keyspace.HiddenPrefix+scope+stampsDirectory+id, keyspace.HiddenPrefix+scope+receiptsDirectory+id
	if strings.HasSuffix(id, hiddenIDSuffix) {
		scope = keyspace.HiddenPrefix + scope
	}
	return &multipartUpload{id: id, recordKey: scope + recordsDirectory + id, partsPrefix: scope + partsDirectory + id + "/", stampKey: stampKey, receiptKey: receiptKey}
}

func (r *request) locateUpload(id string) *multipartUpload {
	upload := newMultipartUpload(r.getUploadScope(), id)
	upload.objectKey = r.key
	return upload
}

// findUpload returns the upload that the request names, or NoSuchUpload.
func (r *request) findUpload(reader quire.Reader) (*multipartUpload, error) {
	upload := r.locateUpload(r.getQuery("uploadId"))
	return upload, upload.readRecord(r.ctx, reader)
}

// readRecord sets u.metadata, or returns NoSuchUpload. In a transaction, it makes the commit depend
// on the upload being neither completed nor aborted.
func (u *multipartUpload) readRecord(ctx context.Context, reader quire.Reader) error {
	if len(u.id) > maxUploadIDBytes {
		return s3err.GetNoSuchUploadErr(u.id)
	}
	record, err := reader.Stat(ctx, u.recordKey)
	if errors.Is(err, quire.ErrNotFound) || err == nil && record.Metadata[recordKeyName] != u.objectKey {
		return s3err.GetNoSuchUploadErr(u.id)
	}
	u.metadata = record.Metadata
	return err
}

// newPartPreparation returns the first step of a transaction that writes a part. It depends on the
// upload's record and on the part that it replaces.
func (r *request) newPartPreparation(upload *multipartUpload, partNumber int) func(context.Context, *quire.Tx) error {
	return func(ctx context.Context, tx *quire.Tx) error {
		results, err := tx.Read(ctx, quire.Reads{Stats: []string{upload.recordKey, upload.getPartKey(partNumber)}})
		if err != nil {
			return err
		}
		if results.Stats[0] == nil {
			return s3err.GetNoSuchUploadErr(upload.id)
		}
		return nil
	}
}

func (u *multipartUpload) deleteState(ctx context.Context, tx *quire.Tx) error {
	if err := u.readRecord(ctx, tx); err != nil {
		return err
	}
	u.addDeletes(tx)
	return nil
}

func (u *multipartUpload) addDeletes(tx *quire.Tx) {
	tx.Delete(u.recordKey)
	tx.Delete(u.stampKey)
	tx.DeletePrefix(u.partsPrefix)
}

func (u *multipartUpload) getPartKey(partNumber int) string {
	return fmt.Sprintf("%s%0*d", u.partsPrefix, partNumberDigits, partNumber)
}

func (u *multipartUpload) getAlgorithm() types.ChecksumAlgorithm {
	return types.ChecksumAlgorithm(u.metadata[recordAlgorithmName])
}

func (u *multipartUpload) getChecksumType() types.ChecksumType {
	return types.ChecksumType(u.metadata[recordChecksumTypeName])
}

func (r *request) createUpload() error {
	stored, err := r.parseAttributes()
	if err != nil {
		return err
	}
	if len(stored.contentType) > keyspace.MaxContentTypeBytes {
		return newInvalidArgumentError("Content-Type has %d bytes; the limit is %d.", len(stored.contentType), keyspace.MaxContentTypeBytes)
	}
	if byteCount := keyspace.CountMetadataBytes(stored.metadata); byteCount > maxUploadMetadataBytes {
		return s3err.GetMetadataTooLargeErr(byteCount, maxUploadMetadataBytes)
	}
	algorithm, checksumType, err := utils.ParseCreateMpChecksumHeaders(r.head)
	if err != nil {
		return err
	}
	target, err := r.findTarget()
	if err != nil {
		return err
	}
	stored.metadata[recordKeyName], stored.metadata[recordContentTypeName] = r.key, stored.contentType
	stored.metadata[recordAlgorithmName], stored.metadata[recordChecksumTypeName] = string(algorithm), string(checksumType)
	// The uploads of one key are listed in order of id, which must be the order of creation.
	upload := r.locateUpload(fmt.Sprintf("%016x%s%s", time.Now().UnixNano(), rand.Text(), hiddenIDSuffix))
	err = r.runTransaction(func(ctx context.Context, tx *quire.Tx) error {
		_, _, err := target.readState(ctx, tx)
		tx.Put(upload.recordKey, nil, quire.WithContentType(uploadContentType), quire.WithMetadata(stored.metadata))
		return err
	})
	if err != nil {
		return err
	}
	r.setHeader("x-amz-checksum-algorithm", string(algorithm))
	r.setHeader("x-amz-checksum-type", string(checksumType))
	return r.sendXML(createUploadResult{Bucket: omitUnlessXMLText(r.bucket), Key: omitUnlessXMLText(r.key), UploadID: upload.id})
}

func (r *request) abortUpload() error {
	r.response.status = http.StatusNoContent
	return r.commitDeletes(r.locateUpload(r.getQuery("uploadId")).deleteState)
}

func (r *request) parsePartNumber() (int, error) {
	partNumber, err := strconv.Atoi(r.getQuery("partNumber"))
	if err != nil || partNumber < 1 || partNumber > maxPartNumber {
		return 0, s3err.GetInvalidArgumentErr(s3err.InvalidArgPartNumber, r.getQuery("partNumber"))
	}
	return partNumber, nil
}

func newPartAttributes() attributes {
	return attributes{contentType: uploadContentType, metadata: map[string]string{}}
}

// findPart returns the upload and the part number that the request names.
func (r *request) findPart() (upload *multipartUpload, partNumber int, err error) {
	if partNumber, err = r.parsePartNumber(); err == nil {
		tx := r.client.Begin()
		defer tx.Rollback()
		upload, err = r.findUpload(tx)
		r.observeSnapshot(tx)
	}
	return upload, partNumber, err
}

func (r *request) uploadPart() error {
	upload, partNumber, err := r.findPart()
	if err != nil {
		return err
	}
	source, err := r.openObjectPayload(upload.getAlgorithm())
	if err != nil {
		return err
	}
	return r.commitPayload(source, upload.getPartKey(partNumber), newPartAttributes(), r.newPartPreparation(upload, partNumber))
}

// copyPart streams a range of an object into a part.
func (r *request) copyPart() error {
	upload, partNumber, err := r.findPart()
	if err != nil {
		return err
	}
	sourceKey, versionID, err := parseCopySource(r.getHeader(copySourceHeader))
	if err != nil {
		return err
	}
	copied := objectSource{request: r, key: sourceKey, versionID: versionID}
	sourceVersion, err := copied.findCopiedVersion()
	if err != nil {
		return err
	}
	if err := r.resources.reserveBuffers(r.ctx, 2*streamBufferBytes); err != nil {
		return err
	}
	sourceConditions, rangeHeader := r.parseConditions(copySourceHeader+"-"), r.getHeader(copySourceHeader+"-Range")
	// A slow result follows the headers.
	ctx, tx := copied.beginRead(sourceVersion)
	info, err := tx.Stat(ctx, sourceKey)
	if err == nil {
		err = copied.setCopySourceHeader(&info)
	}
	if err != nil {
		tx.Rollback()
		return err
	}
	return r.sendSlowResult(func() (any, error) {
		defer tx.Rollback()
		if err := r.requireConditions(sourceConditions, &info); err != nil {
			return nil, err
		}
		offset, length, err := backend.ParseCopySourceRange(info.Size, rangeHeader)
		if err != nil {
			return nil, err
		}
		if length = min(length, info.Size-offset); length > maxPartBytes {
			return nil, s3err.GetEntityTooLargeErr(length, maxPartBytes)
		}
		body, err := tx.OpenRange(ctx, sourceKey, offset, length)
		if err != nil {
			return nil, err
		}
		defer body.Close()
		source := newPayload(body, length)
		if err := source.computeChecksum(upload.getAlgorithm()); err != nil {
			return nil, err
		}
		written, err := r.storeBody(source, upload.getPartKey(partNumber), newPartAttributes(), r.newPartPreparation(upload, partNumber))
		result := newWriteResult("CopyPartResult", written)
		result.LastModified = formatXMLTime(time.Now())
		return result, unwrapReadError(err)
	})
}

// unwrapReadError returns the cause of an upload that failed to read its source from the cluster.
func unwrapReadError(err error) error {
	if cause, isClientError := errors.AsType[*quire.Error](errors.Unwrap(err)); isClientError {
		return cause
	}
	return err
}
