package publicapi

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/base/errcode"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// attributeDigestBytes is the length of the part of an entity tag that covers the attributes.
const attributeDigestBytes = 8

// optionalETagTimeout bounds the wait for the start of a body that only the ETag of a response needs.
const optionalETagTimeout = 2 * time.Second

// formatETag returns the strong entity tag of an object: the SHA-256 of its body, followed by a
// digest of the attributes that a caller has stated, if any. A detected type follows from the body.
func formatETag(object *quirev1.ObjectInfo) string {
	tag, declaredType := hex.EncodeToString(object.Sha256), ""
	if object.ContentTypeDeclared {
		declaredType = object.ContentType
	}
	if declaredType != "" || len(object.Metadata) > 0 {
		digest := sha256.Sum256([]byte(encodeMetadata(object.Metadata) + " " + declaredType))
		tag += "-" + hex.EncodeToString(digest[:attributeDigestBytes])
	}
	return `"` + tag + `"`
}

// resolveDeclaredType returns the object of the only get of response, or nil, ready for formatETag. Releases up to
// 0.2.0 did not record whether a caller stated the type, so one that the body does not imply counts as stated.
func (o *objectServer) resolveDeclaredType(ctx context.Context, response *quirev1.ReadResponse, isETagOptional bool) (*quirev1.ObjectInfo, error) {
	object, head := response.Gets[0].Object, response.Gets[0].Body
	if object == nil || object.ContentTypeDeclared {
		return object, nil
	}
	if headBytes := min(object.Size, contenttype.HeadBytes); uint64(len(head)) < headBytes {
		if isETagOptional {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, optionalETagTimeout)
			defer cancel()
		}
		read, err := callWithRetry(ctx, o.readBody, &quirev1.ReadBodyRequest{Snapshot: response.Snapshot, ReadTicket: response.ReadTicket, Key: object.Key, Length: headBytes})
		if err != nil {
			return nil, err
		}
		head = read.Data
	}
	if !isDetectedType(object.ContentType, head) {
		object = object.CloneVT()
		object.ContentTypeDeclared = true
	}
	return object, nil
}

// isDetectedType reports whether this release or an earlier one detects contentType for a body that starts with head.
func isDetectedType(contentType string, head []byte) bool {
	detected := contenttype.DetectType(head)
	wasPlainText := detected == contenttype.Mail || detected == contenttype.RTF
	return contentType == detected || contentType == http.DetectContentType(head) || contentType == contenttype.PlainText && wasPlainText
}

// matchesIfRange reports whether an If-Range header is absent or names the body of object. The
// SHA-256 alone suffices, because the attributes do not affect a range.
func matchesIfRange(header string, object *quirev1.ObjectInfo) bool {
	return header == "" || header == formatETag(object) || header == formatETag(&quirev1.ObjectInfo{Sha256: object.Sha256})
}

// conditions holds the entity tags of If-Match and If-None-Match. An absent header is nil.
type conditions struct{ ifMatch, ifNoneMatch []string }

// parseConditions refuses a malformed tag: ignoring one would turn a guarded write into a blind one.
func parseConditions(header http.Header) (parsed conditions, err error) {
	if parsed.ifMatch, err = parseETags(header, "If-Match"); err == nil {
		parsed.ifNoneMatch, err = parseETags(header, "If-None-Match")
	}
	return parsed, err
}

func parseETags(header http.Header, name string) (tags []string, err error) {
	for _, line := range header.Values(name) {
		for tag := range strings.SplitSeq(line, ",") {
			tag = strings.TrimSpace(tag)
			if quoted := strings.TrimPrefix(tag, "W/"); tag != "*" && (len(quoted) < 2 || quoted[0] != '"' || quoted[len(quoted)-1] != '"') {
				return nil, errcode.New(errcode.InvalidArgument, "header %s has %.80q; expected * or an ETag with its double quotes", name, tag)
			}
			tags = append(tags, tag)
		}
	}
	return tags, nil
}

func (c conditions) isEmpty() bool { return c.ifMatch == nil && c.ifNoneMatch == nil }

// hasETag reports whether a condition depends on more than the existence of the object.
func (c conditions) hasETag() bool {
	return slices.ContainsFunc(slices.Concat(c.ifMatch, c.ifNoneMatch), func(tag string) bool { return tag != "*" })
}

// matchesAnyTag reports whether object, which may be nil, exists and has one of tags.
func matchesAnyTag(object *quirev1.ObjectInfo, tags []string, allowsWeak bool) bool {
	for _, tag := range tags {
		if allowsWeak {
			tag = strings.TrimPrefix(tag, "W/")
		}
		if object != nil && (tag == "*" || tag == formatETag(object)) {
			return true
		}
	}
	return false
}

func (c conditions) checkIfMatch(key string, object *quirev1.ObjectInfo) error {
	switch {
	case c.ifMatch == nil || matchesAnyTag(object, c.ifMatch, false):
		return nil
	case object == nil:
		return errcode.New(errcode.PreconditionFailed, "If-Match is set, and key %q does not exist", key)
	default:
		return errcode.New(errcode.PreconditionFailed, "key %q has ETag %s, which If-Match does not list", key, formatETag(object))
	}
}

func (c conditions) checkWrite(key string, object *quirev1.ObjectInfo) error {
	if matchesAnyTag(object, c.ifNoneMatch, true) {
		return errcode.New(errcode.PreconditionFailed, "key %q exists with ETag %s, which If-None-Match excludes", key, formatETag(object))
	}
	return c.checkIfMatch(key, object)
}

// byteRange is the half-open interval [start, end) of a body.
type byteRange struct{ start, end uint64 }

// parseRange returns the part of a body that a Range header selects. As RFC 9110 allows, a header
// that is malformed or has several ranges selects the whole body, and isPartial is false.
func parseRange(header string, size uint64) (selected byteRange, isPartial bool, err error) {
	specification, hasUnit := strings.CutPrefix(header, "bytes=")
	firstText, lastText, hasDash := strings.Cut(strings.TrimSpace(specification), "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 64)
	last, lastErr := strconv.ParseUint(lastText, 10, 64)
	switch hasForm := hasUnit && hasDash && size > 0; {
	case hasForm && firstText == "" && lastErr == nil:
		selected = byteRange{size - min(last, size), size}
	case hasForm && firstErr == nil && lastText == "":
		selected = byteRange{first, size}
	case hasForm && firstErr == nil && lastErr == nil && first <= last:
		selected = byteRange{first, min(last, size-1) + 1}
	default:
		return byteRange{0, size}, false, nil
	}
	if selected.start >= size {
		return byteRange{}, false, errcode.New(errcode.RangeNotSatisfiable, "range %.80q selects nothing of a body of %d bytes", header, size)
	}
	return selected, true, nil
}
