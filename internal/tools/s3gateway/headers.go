package s3gateway

import (
	"bytes"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
)

const (
	copySourceHeader     = "X-Amz-Copy-Source"
	metadataHeaderPrefix = "X-Amz-Meta-"
	// decodedLengthHeader is accepted by exactly the operations that read a body.
	decodedLengthHeader = "X-Amz-Decoded-Content-Length"
	// ownerID is the account that owns every bucket and object.
	ownerID = "000000000000"
)

// headerSet holds canonical header names. One that ends with "-" is a prefix of names.
type headerSet []string

func (s headerSet) containsHeader(name string) bool {
	return slices.ContainsFunc(s, func(member string) bool {
		return name == member || strings.HasSuffix(member, "-") && strings.HasPrefix(name, member)
	})
}

var (
	// significantHeaders change the meaning of a request, so an operation refuses those that neither
	// its route nor commonHeaders lists.
	significantHeaders = headerSet{"X-Amz-", "If-", "Range", "Content-Range"}
	commonHeaders      = headerSet{
		"X-Amz-Date", payloadHashHeader, "X-Amz-Security-Token", "X-Amz-User-Agent", "X-Amz-Api-Version", "X-Amz-Te",
		"X-Amz-Expected-Bucket-Owner", "X-Amz-Request-Payer",
	}

	writeConditionHeaders = headerSet{"If-Match", "If-None-Match", "If-Unmodified-Since"}
	readHeaders           = slices.Concat(writeConditionHeaders, headerSet{"If-Modified-Since", "If-Range", "Range", "X-Amz-Checksum-Mode"})
	payloadHeaders        = headerSet{"X-Amz-Checksum-", "X-Amz-Sdk-Checksum-Algorithm", "X-Amz-Trailer", decodedLengthHeader}
	attributeHeaders      = headerSet{metadataHeaderPrefix, "X-Amz-Acl", "X-Amz-Storage-Class"}
	sourceHeaders         = headerSet{
		copySourceHeader, copySourceHeader + "-If-Match", copySourceHeader + "-If-None-Match", copySourceHeader + "-If-Modified-Since",
		copySourceHeader + "-If-Unmodified-Since", "X-Amz-Source-Expected-Bucket-Owner",
	}

	listHeaders = headerSet{"X-Amz-Optional-Object-Attributes"}
	putHeaders  = slices.Concat(payloadHeaders, attributeHeaders, writeConditionHeaders)
	copyHeaders = slices.Concat(sourceHeaders, attributeHeaders, writeConditionHeaders,
		headerSet{"X-Amz-Metadata-Directive", "X-Amz-Tagging-Directive", "X-Amz-Object-Annotation-Directive", "X-Amz-Checksum-Algorithm"})
	batchDeleteHeaders = slices.Concat(payloadHeaders, headerSet{"X-Amz-Bypass-Governance-Retention"})
	deleteHeaders      = slices.Concat(writeConditionHeaders,
		headerSet{"X-Amz-If-Match-Size", "X-Amz-If-Match-Last-Modified-Time", "X-Amz-Bypass-Governance-Retention"})
	createBucketHeaders = slices.Concat(payloadHeaders,
		headerSet{"X-Amz-Acl", "X-Amz-Bucket-Object-Lock-Enabled", "X-Amz-Object-Ownership", "X-Amz-Bucket-Namespace"})
	createUploadHeaders = slices.Concat(attributeHeaders, headerSet{"X-Amz-Checksum-Algorithm", "X-Amz-Checksum-Type"})
	lifecycleHeaders    = slices.Concat(payloadHeaders, headerSet{transitionSizeHeader})
	copyPartHeaders     = slices.Concat(sourceHeaders, headerSet{copySourceHeader + "-Range"})
	completionHeaders   = slices.Concat(writeConditionHeaders, headerSet{"X-Amz-Checksum-", "X-Amz-Mp-Object-Size", decodedLengthHeader})
)

// supportedValues restricts headers to the values that describe what the gateway always does.
var supportedValues = map[string][]string{
	"X-Amz-Acl":                        {"private", "bucket-owner-full-control"},
	"X-Amz-Bucket-Namespace":           {"global"},
	"X-Amz-Bucket-Object-Lock-Enabled": {"false", "False"},
	"X-Amz-Checksum-Mode":              {"ENABLED", "enabled"},
	"X-Amz-Object-Ownership":           {"BucketOwnerEnforced", "BucketOwnerPreferred"},
	"X-Amz-Optional-Object-Attributes": {"RestoreStatus"},
	"X-Amz-Request-Payer":              {"requester"},
	"X-Amz-Storage-Class":              {storageClass},
	"X-Amz-Tagging-Directive":          {"COPY", "REPLACE"},
	transitionSizeHeader:               {defaultTransitionSize, "varies_by_storage_class"},
}

// signatureParameters are the x-amz- parameters of a presigned URL that stand for no header.
var signatureParameters = headerSet{"X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires", "X-Amz-Signedheaders", "X-Amz-Signature"}

// validateHeaders refuses each significant header that an operation with the accepted ones would ignore.
func (r *request) validateHeaders(accepted headerSet) error {
	var names []string
	for encodedName, value := range r.head.Request().Header.All() {
		if !significantHeaders.containsHeader(string(encodedName)) {
			continue
		}
		name := string(encodedName)
		if err := validateHeader(name, string(value), accepted); err != nil {
			return err
		}
		if len(value) == 0 || strings.HasPrefix(name, metadataHeaderPrefix) {
			continue
		}
		if slices.Contains(names, name) && r.getHeader(name) != string(value) {
			return newInvalidArgumentError("The header %s is repeated with another value.", name)
		}
		names = append(names, name)
	}
	return nil
}

func validateHeader(name, value string, accepted headerSet) error {
	values, isRestricted := supportedValues[name]
	switch {
	case strings.HasPrefix(name, metadataHeaderPrefix) && accepted.containsHeader(name):
	case value == "" && (name == copySourceHeader || strings.Contains(name, "If-")):
		return newInvalidArgumentError("The header %s is empty.", name)
	case value == "":
	case !commonHeaders.containsHeader(name) && !accepted.containsHeader(name):
		return newNotImplementedError("the header %s for this operation", name)
	case isRestricted && !slices.Contains(values, value):
		return newNotImplementedError("the value %q of the header %s", value, name)
	case strings.HasSuffix(name, "-Expected-Bucket-Owner") && value != ownerID:
		return newError(http.StatusForbidden, "AccessDenied", "%s is %q, but the owner of every bucket is %s.", name, value, ownerID)
	case (strings.HasSuffix(name, "-Since") || strings.HasSuffix(name, "-Time")) && name != "If-Modified-Since" && parseHTTPTime(value).IsZero():
		// A malformed If-Modified-Since gets the whole object, as RFC 9110 requires.
		return newInvalidArgumentError("The header %s is %q; expected a date such as %q.", name, value, http.TimeFormat)
	}
	return nil
}

// copyQueryToHeaders restores the headers that a client has moved into the signed query.
func (r *request) copyQueryToHeaders() error {
	for encodedName, value := range r.head.Request().URI().QueryArgs().All() {
		name, header := http.CanonicalHeaderKey(string(encodedName)), &r.head.Request().Header
		switch previous := header.Peek(name); {
		case !strings.HasPrefix(strings.ToLower(name), "x-amz-"), signatureParameters.containsHeader(name):
		case name == "X-Amz-Sdk-Checksum-Algorithm", name == "X-Amz-Checksum-Crc32" && string(value) == emptyCRC32:
			// An SDK that presigns a put without its body adds the checksum of an empty one.
		case !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(string(value)):
			return newInvalidArgumentError("The query parameter %q with the value %q is not a valid header.", name, value)
		case len(previous) > 0 && !bytes.Equal(previous, value):
			return newInvalidArgumentError("%s is both %q and %q.", name, previous, value)
		default:
			header.SetBytesV(name, value)
		}
	}
	return nil
}
