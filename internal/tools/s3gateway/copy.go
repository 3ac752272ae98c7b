package s3gateway

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"strings"

	"github.com/versity/versitygw/s3err"

	"github.com/palisade-docs/quire"
)

// parseCopySource returns the Quire key and the version id that an X-Amz-Copy-Source header names.
// It removes the version before it decodes the rest, so that an escaped "?" stays part of the key.
func parseCopySource(header string) (sourceKey, versionID string, err error) {
	encodedPath, query, hasQuery := strings.Cut(header, "?")
	path, err := url.QueryUnescape(encodedPath)
	if err != nil {
		return "", "", s3err.GetInvalidArgumentErr(s3err.InvalidArgCopySourceEncoding, header)
	}
	bucket, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err := validateObjectName(bucket, key); err != nil {
		return "", "", err
	}
	versionID, hasVersion := strings.CutPrefix(query, "versionId=")
	if hasQuery && (!hasVersion || versionID == "") {
		return "", "", newInvalidArgumentError(`The copy source has the query %q; expected versionId=ID. Write a "?" in a key as %%3F.`, query)
	}
	return bucket + "/" + key, versionID, validateVersionID(key, versionID)
}

// copyObject copies by reference, so it takes the same time for any size.
func (r *request) copyObject() error {
	sourceKey, versionID, err := parseCopySource(r.getHeader(copySourceHeader))
	if err != nil {
		return err
	}
	var replacement attributes
	switch directive := r.getHeader("X-Amz-Metadata-Directive"); {
	case directive == "REPLACE":
		replacement, err = r.parseAttributes()
	case directive != "" && directive != "COPY":
		err = s3err.GetInvalidArgumentErr(s3err.InvalidArgMetadataDirective, directive)
	case sourceKey == r.getObjectKey() && versionID == "":
		err = s3err.GetAPIError(s3err.ErrInvalidCopyDest)
	}
	if err != nil {
		return err
	}
	target, err := r.findTarget()
	if err != nil {
		return err
	}
	copied := objectSource{request: r, key: sourceKey, versionID: versionID}
	sourceVersion, err := copied.findCopiedVersion()
	if err != nil {
		return err
	}
	if r.queueWrite(); target.conditions == (conditions{}) && sourceKey != target.key && sourceVersion == nil {
		target.setGroupClass(unconditionalClass)
		// With its source, these parameters decide whether the copy fails without a commit, for which its group would wait.
		sourceConditions, algorithm := r.parseConditions(copySourceHeader+"-"), r.getHeader("X-Amz-Checksum-Algorithm")
		if sourceConditions != (conditions{}) || replacement.contentType != "" || algorithm != "" {
			r.restrictGroupClass(fmt.Sprintf("copy %v %q %q", sourceConditions, replacement.contentType, algorithm))
		}
	}
	var source quire.ObjectInfo
	version, err := r.commitTransaction(func(ctx context.Context, tx *quire.Tx) (err error) {
		if sourceVersion != nil {
			source = sourceVersion.ObjectInfo
		} else if source, err = tx.Stat(ctx, sourceKey); err != nil {
			return err
		}
		if err := cmp.Or(r.validateObjectType(cmp.Or(replacement.contentType, source.ContentType)), r.validateCopy(&source)); err != nil {
			return err
		}
		metadata := buildCopyMetadata(&source, replacement)
		if err := target.prepareWrite(ctx, tx, metadata); err != nil {
			return err
		}
		if replace := quire.ReplaceAttributes(replacement.contentType, metadata); sourceVersion != nil {
			tx.CopyVersion(sourceKey, sourceVersion.LastVersion, target.key, quire.Overwrite(), replace)
		} else {
			tx.Copy(sourceKey, target.key, quire.Overwrite(), replace)
		}
		return nil
	})
	if err != nil {
		return err
	}
	target.setVersionHeader(version)
	// The copy is committed, so a failure only omits the optional header.
	_ = copied.setCopySourceHeader(&source)
	return target.sendCopyResult(getDigestsWithChecksum(&source), version)
}

func (t *writeTarget) sendCopyResult(copied digests, version quire.Version) error {
	r := t.request
	result := newWriteResult("CopyObjectResult", copied)
	result.ChecksumType = copied.getChecksumType()
	ctx, tx := r.beginAtVersion(r.ctx, version)
	defer tx.Rollback()
	// The copy is committed, so a failure of this read only omits the optional element.
	if info, err := tx.Stat(ctx, t.key); err == nil {
		r.recordOpenDates("", &info)
		result.LastModified = formatXMLTime(getLastModified(&info))
	}
	return r.sendXML(result)
}

// buildCopyMetadata takes a zero replacement for the directive COPY.
func buildCopyMetadata(source *quire.ObjectInfo, replacement attributes) map[string]string {
	metadata := map[string]string{}
	if replacement.metadata == nil {
		maps.Copy(metadata, source.Metadata)
		delete(metadata, recordKeyName)
		delete(metadata, promotionName)
	} else if value, hasDigests := source.Metadata[digestsName]; hasDigests {
		metadata[digestsName] = value
	}
	maps.Copy(metadata, replacement.metadata)
	return metadata
}

func (r *request) validateCopy(source *quire.ObjectInfo) error {
	stored := getDigestsWithChecksum(source).algorithm
	if requested := r.getHeader("X-Amz-Checksum-Algorithm"); requested != "" && !strings.EqualFold(requested, string(stored)) {
		return newNotImplementedError("a copy that changes the checksum algorithm from %s to %s", stored, requested)
	}
	return r.requireConditions(r.parseConditions(copySourceHeader+"-"), source)
}
