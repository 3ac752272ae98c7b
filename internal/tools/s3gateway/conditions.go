package s3gateway

import (
	"context"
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

// parseConditions reads the headers whose names have prefix. It ignores a malformed date.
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

// evaluateRead returns nil, errNotModified or PreconditionFailed.
func (c conditions) evaluateRead(info *quire.ObjectInfo) error {
	switch modificationTime := truncateTime(info.ChangeTime); {
	case c.ifMatch != "" && !matchesETag(c.ifMatch, info, false):
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfMatch)
	case c.ifMatch == "" && !c.ifUnmodifiedSince.IsZero() && modificationTime.After(c.ifUnmodifiedSince):
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfUnmodifiedSince)
	case c.ifNoneMatch != "" && matchesETag(c.ifNoneMatch, info, true),
		c.ifNoneMatch == "" && !c.ifModifiedSince.IsZero() && !modificationTime.After(c.ifModifiedSince):
		return errNotModified
	}
	return nil
}

// evaluateCopySource is evaluateRead for a request that cannot answer Not Modified.
func (c conditions) evaluateCopySource(info *quire.ObjectInfo) error {
	err := c.evaluateRead(info)
	if errors.Is(err, errNotModified) {
		return s3err.GetPreconditionFailedErr(s3err.ConditionIfNoneMatch)
	}
	return err
}

// evaluateWrite reads key only if there is a condition, so that other puts never conflict.
func (c conditions) evaluateWrite(ctx context.Context, reader quire.Reader, key string) error {
	if c.ifModifiedSince = (time.Time{}); c == (conditions{}) {
		return nil
	}
	info, err := reader.Stat(ctx, key)
	switch {
	case errors.Is(err, quire.ErrNotFound) && c.ifMatch == "":
		return nil
	case err != nil:
		return err
	}
	return c.evaluateCopySource(&info)
}
