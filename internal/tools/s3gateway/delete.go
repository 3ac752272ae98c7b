package s3gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/versity/versitygw/s3err"

	"github.com/palisade-docs/quire"
)

const maxDeleteCount = 1000

// errNothingToDelete ends a transaction without writes, which needs no check for a stall.
var errNothingToDelete = errors.New("every object of the delete has a failure or names an absent version")

func (r *request) deleteObject() error {
	object := deletedObject{
		Key: r.key, VersionID: r.getQuery("versionId"), Size: r.getHeader("X-Amz-If-Match-Size"), LastModifiedTime: r.getHeader("X-Amz-If-Match-Last-Modified-Time"),
	}
	object.conditions = r.parseConditions("")
	if r.canWriteObject() {
		r.queueWrite()
	}
	if object == (deletedObject{Key: r.key}) {
		r.groupClass = unconditionalClass
	}
	objects := []deletedObject{object}
	failures, err := r.deleteBatch(objects)
	if err = cmp.Or(err, failures[0]); err != nil {
		return err
	}
	if r.response.status = http.StatusNoContent; objects[0].DeleteMarker {
		r.setHeader(deleteMarkerHeader, "true")
	}
	r.setHeader(versionIDHeader, cmp.Or(object.VersionID, objects[0].MarkerVersionID))
	return nil
}

func (r *request) deleteObjects() error {
	source, err := r.openChecksummedPayload("")
	if err != nil {
		return err
	}
	var document struct {
		Quiet   bool
		Objects []struct {
			Elements []element `xml:",any"`
		} `xml:"Object"`
		UnknownElements []element `xml:",any"`
	}
	if err := r.readDocument(source, &document); err != nil {
		return err
	}
	if len(document.Objects) == 0 || len(document.Objects) > maxDeleteCount {
		return s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	if len(document.UnknownElements) > 0 {
		return newMalformedXMLError("The Delete has the unknown element %s.", document.UnknownElements[0].XMLName.Local)
	}
	objects := make([]deletedObject, len(document.Objects))
	for index, object := range document.Objects {
		if objects[index], err = parseDeletedObject(object.Elements); err != nil {
			return err
		}
	}
	descriptionBytes := smallRequestBytes + int64(len(objects))*listingBytes/maxDeleteCount
	if err := r.resources.reserveBuffers(r.ctx, getDocumentBytes(source.readBytes)+descriptionBytes); err != nil {
		return err
	}
	failures, err := r.deleteBatch(objects)
	if err != nil {
		return err
	}
	var result deleteResult
	for index, object := range objects {
		entry := deletedObject{Key: object.Key, VersionID: object.VersionID}
		if failures[index] != nil {
			failure := r.convertError(failures[index]).BaseError()
			entry.Code, entry.Message = failure.Code, failure.Description
			result.Error = append(result.Error, entry)
		} else if !document.Quiet {
			entry.DeleteMarker, entry.MarkerVersionID = object.DeleteMarker, object.MarkerVersionID
			result.Deleted = append(result.Deleted, entry)
		}
	}
	return r.sendXML(result)
}

// parseDeletedObject refuses every element that a delete would ignore.
func parseDeletedObject(elements []element) (object deletedObject, err error) {
	unsetFields := map[string]*string{
		"Key": &object.Key, "VersionId": &object.VersionID, "ETag": &object.conditions.ifMatch, "Size": &object.Size, "LastModifiedTime": &object.LastModifiedTime,
	}
	for _, child := range elements {
		name := child.XMLName.Local
		switch field := unsetFields[name]; {
		case field == nil:
			return object, newMalformedXMLError("An Object has the unknown or repeated element %s.", name)
		case child.Value == "" && name != "Key" && name != "VersionId":
			return object, newInvalidArgumentError("The condition %s of an Object is empty.", name)
		default:
			*field = child.Value
			delete(unsetFields, name)
		}
	}
	return object, nil
}

// deleteBatch deletes, in one transaction, each of objects whose element of failures is nil, and sets its result.
func (r *request) deleteBatch(objects []deletedObject) (failures []error, err error) {
	var validObjects []*deletedObject
	r.writtenKeys = make([]string, len(objects))
	for index := range objects {
		object := &objects[index]
		if r.writtenKeys[index], object.failure = r.getBucketPrefix()+object.Key, r.validateDeletedObject(*object); object.failure == nil {
			validObjects = append(validObjects, object)
		}
	}
	var versions versionIndex
	refusals := &deleteRefusals{}
	addDeletes := func(ctx context.Context, tx *quire.Tx) (err error) {
		if versions, err = readDeletedObjects(ctx, r, tx, validObjects); err != nil {
			return err
		}
		if versions.changes.isSuspended() {
			// See writeTarget.setGroupClass.
			r.groupClass = ""
		}
		if versions.changes.isConfigured() {
			return (&versionedDelete{request: r, index: versions, refusals: refusals, deletions: map[string]*keyDeletion{}}).addDeletes(ctx, tx, validObjects)
		}
		return addUnversionedDeletes(r, tx, validObjects)
	}
	for isRepeated := true; isRepeated; {
		isRepeated, err = refusals.prepareRepetition(r, r.commitDeletes(addDeletes))
	}
	for index, object := range objects {
		if failures = append(failures, object.failure); object.DeleteMarker {
			objects[index].MarkerVersionID = cmp.Or(object.VersionID, versions.changes.formatLatestID(r.committedVersion))
		}
	}
	if errors.Is(err, errNothingToDelete) {
		return failures, nil
	}
	return failures, err
}

// readDeletedObjects sets the field current of the objects without a version number, and returns the index of the bucket at the snapshot of tx.
func readDeletedObjects(ctx context.Context, r *request, tx *quire.Tx, objects []*deletedObject) (versionIndex, error) {
	// The delete of a numbered version depends on its key only if that version is the latest. See keyDeletion.addErasures.
	objects = slices.DeleteFunc(slices.Clone(objects), func(object *deletedObject) bool { return parseVersionNumber(object.VersionID) != 0 })
	keys := make([]string, len(objects), len(objects)+1)
	for index, object := range objects {
		keys[index] = r.getBucketPrefix() + object.Key
	}
	if !r.isInsideBucket() && r.canHaveBucketRecord() {
		keys = append(keys, r.getBucketRecordKey())
	}
	results, err := tx.Read(ctx, quire.Reads{Stats: keys})
	if err != nil {
		return versionIndex{}, err
	}
	for index, object := range objects {
		object.current = results.Stats[index]
	}
	var config bucketConfig
	if len(keys) == len(objects) {
		config, err = r.server.bucketConfigs.getConfig(ctx, r.server.callers.root, r.bucket, results.Version)
	} else if record := results.Stats[len(objects)]; record != nil {
		config = parseBucketConfig(record)
	}
	return versionIndex{client: r.client, changes: config.Versioning, snapshot: results.Version}, err
}

// addUnversionedDeletes deletes the objects whose conditions hold, and sets the failure of the others.
func addUnversionedDeletes(r *request, tx *quire.Tx, objects []*deletedObject) error {
	err := errNothingToDelete
	for _, object := range objects {
		if object.VersionID != "" && object.VersionID != nullVersionID {
			object.failure = s3err.GetNoSuchVersionErr(object.Key, object.VersionID)
		} else if object.failure = r.requireDeleteConditions(*object, object.current); object.failure == nil {
			tx.Delete(r.getBucketPrefix() + object.Key)
			err = nil
		}
	}
	return err
}

// validateDeletedObject finds the errors for which the cluster would refuse the whole batch.
func (r *request) validateDeletedObject(object deletedObject) error {
	if err := validateObjectName(r.bucket, object.Key); err != nil {
		return err
	}
	if !strings.HasPrefix(r.getBucketPrefix()+object.Key, r.tokenPrefix) {
		return s3err.GetAPIError(s3err.ErrAccessDenied)
	}
	return validateVersionID(object.Key, object.VersionID)
}

// requireDeleteConditions takes nil for an absent object.
func (r *request) requireDeleteConditions(object deletedObject, info *quire.ObjectInfo) error {
	switch {
	case info == nil:
	case object.Size != "" && object.Size != strconv.FormatInt(info.Size, 10):
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfMatchSize)
	case object.LastModifiedTime != "":
		if isCurrent, err := r.matchesDate(info, parseHTTPTime(object.LastModifiedTime)); err != nil || !isCurrent {
			return cmp.Or[error](err, s3err.GetPreconditionFailedErr(s3err.ConditionIfMatchLastModTime))
		}
	}
	return r.requireConditions(object.conditions, info)
}
