package s3gateway

import (
	"cmp"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"

	"github.com/palisade-docs/quire"
)

var errNotModified error = s3err.GetAPIError(s3err.ErrNotModified)

// conditions holds the preconditions of RFC 9110. A zero field is absent.
type conditions struct {
	ifMatch, ifNoneMatch               string
	ifModifiedSince, ifUnmodifiedSince time.Time
}

// parseConditions reads the headers whose names have prefix. validateHeader has checked their dates.
func (r *request) parseConditions(prefix string) conditions {
	return conditions{
		ifMatch:           r.getHeader(prefix + "If-Match"),
		ifNoneMatch:       r.getHeader(prefix + "If-None-Match"),
		ifModifiedSince:   parseHTTPTime(r.getHeader(prefix + "If-Modified-Since")),
		ifUnmodifiedSince: parseHTTPTime(r.getHeader(prefix + "If-Unmodified-Since")),
	}
}

func parseHTTPTime(text string) (parsed time.Time) {
	if text != "" {
		parsed, _ = http.ParseTime(text)
	}
	return parsed
}

// matchesETag reports whether a list of entity tags, with or without quotes, includes that of info.
func matchesETag(list string, info *quire.ObjectInfo, allowsWeak bool) bool {
	etag := getDigests(info).etag
	for tag := range strings.SplitSeq(list, ",") {
		if tag = strings.TrimSpace(tag); allowsWeak {
			tag = strings.TrimPrefix(tag, "W/")
		}
		if tag == "*" || strings.Trim(tag, `"`) == etag {
			return true
		}
	}
	return false
}

// evaluateConditions returns nil, errNotModified, PreconditionFailed or the error of a read.
func (r *request) evaluateConditions(c conditions, info *quire.ObjectInfo) error {
	if c.ifMatch != "" && !matchesETag(c.ifMatch, info, false) {
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfMatch)
	}
	if c.ifMatch == "" && !c.ifUnmodifiedSince.IsZero() {
		if isModified, err := r.isModifiedSince(info, c.ifUnmodifiedSince); err != nil || isModified {
			return cmp.Or[error](err, s3err.GetPreconditionFailedErr(s3err.ConditionIfUnmodifiedSince))
		}
	}
	if c.ifNoneMatch != "" && matchesETag(c.ifNoneMatch, info, true) {
		return errNotModified
	}
	if c.ifNoneMatch == "" && !c.ifModifiedSince.IsZero() {
		if isModified, err := r.isModifiedSince(info, c.ifModifiedSince); err != nil || !isModified {
			return cmp.Or(err, errNotModified)
		}
	}
	return nil
}

// requireConditions is evaluateConditions for a request that cannot answer Not Modified. It takes
// nil for an absent object.
func (r *request) requireConditions(c conditions, info *quire.ObjectInfo) error {
	switch {
	case info == nil && c.ifMatch != "":
		return s3err.GetAPIError(s3err.ErrNoSuchKey)
	case info == nil:
		return nil
	}
	err := r.evaluateConditions(c, info)
	if errors.Is(err, errNotModified) {
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfNoneMatch)
	}
	return err
}
