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
var errNothingToDelete = errors.New("every object of the delete has a failure")

func (r *request) deleteObject() error {
	object := deletedObject{Key: r.key, Size: r.getHeader("X-Amz-If-Match-Size"), LastModifiedTime: r.getHeader("X-Amz-If-Match-Last-Modified-Time")}
	object.conditions = r.parseConditions("")
	if r.canWriteObject() {
		r.queueWrite()
	}
	if object == (deletedObject{Key: r.key}) {
		r.groupClass = "delete"
	}
	failures, err := r.deleteBatch([]deletedObject{object})
	if err != nil {
		return err
	}
	r.response.status = http.StatusNoContent
	return failures[0]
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

// deleteBatch deletes, in one transaction, each of objects whose element of failures is nil.
func (r *request) deleteBatch(objects []deletedObject) (failures []error, err error) {
	failures, r.writtenKeys = make([]error, len(objects)), make([]string, len(objects))
	for index, object := range objects {
		r.writtenKeys[index] = r.getBucketPrefix() + object.Key
	}
	err = r.commitDeletes(func(ctx context.Context, tx *quire.Tx) error {
		var keys []string
		for index, object := range objects {
			if failures[index] = r.validateDeletedObject(object); failures[index] == nil {
				keys = append(keys, r.getBucketPrefix()+object.Key)
			}
		}
		results, err := tx.Read(ctx, quire.Reads{Stats: keys})
		if err != nil {
			return err
		}
		infos := results.Stats
		for index, object := range objects {
			if failures[index] == nil {
				failures[index], infos = r.requireDeleteConditions(object, infos[0]), infos[1:]
			}
			if failures[index] == nil {
				tx.Delete(r.getBucketPrefix() + object.Key)
			}
		}
		if !slices.Contains(failures, nil) {
			return errNothingToDelete
		}
		return nil
	})
	if errors.Is(err, errNothingToDelete) {
		return failures, nil
	}
	return failures, err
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
	case object.Size == "" && object.LastModifiedTime == "":
	case info == nil:
		return s3err.GetAPIError(s3err.ErrNoSuchKey)
	case object.Size != "" && object.Size != strconv.FormatInt(info.Size, 10):
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfMatchSize)
	case object.LastModifiedTime != "":
		if isCurrent, err := r.matchesDate(info, parseHTTPTime(object.LastModifiedTime)); err != nil || !isCurrent {
			return cmp.Or[error](err, s3err.GetPreconditionFailedErr(s3err.ConditionIfMatchLastModTime))
		}
	}
	return r.requireConditions(object.conditions, info)
}
