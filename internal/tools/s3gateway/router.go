package s3gateway

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/versity/versitygw/s3err"

	"github.com/palisade-docs/quire"
)

const (
	copySourceHeader = "X-Amz-Copy-Source"
	// nullVersionID is the one version of an object in an unversioned bucket.
	nullVersionID = "null"
)

// route is one operation.
type route struct {
	method string
	// selector is the query parameter that the operation requires, if any.
	selector string
	// parameters are the others that it accepts. Any further one may select an operation that is not
	// implemented, such as DELETE ?tagging, so the route does not match.
	parameters []string
	handle     func(*request) error
}

var (
	readParameters = []string{
		"versionId", "partNumber", "response-cache-control", "response-content-disposition", "response-content-encoding",
		"response-content-language", "response-content-type", "response-expires",
	}
	serviceRoutes = []route{
		{http.MethodGet, "", []string{"prefix", "max-buckets", "continuation-token", "bucket-region"}, (*request).listBuckets},
	}
	bucketRoutes = []route{
		{http.MethodGet, "list-type", []string{"prefix", "delimiter", "max-keys", "encoding-type", "continuation-token", "start-after", "fetch-owner"}, (*request).listObjectsV2},
		{http.MethodGet, "", []string{"prefix", "delimiter", "max-keys", "encoding-type", "marker"}, (*request).listObjectsV1},
		{http.MethodGet, "versions", []string{"prefix", "delimiter", "max-keys", "encoding-type", "key-marker", "version-id-marker"}, (*request).listObjectVersions},
		{http.MethodGet, "uploads", []string{"prefix", "delimiter", "max-uploads", "encoding-type", "key-marker", "upload-id-marker"}, (*request).listUploads},
		{http.MethodGet, "location", nil, (*request).getBucketLocation},
		{http.MethodGet, "versioning", nil, (*request).getBucketVersioning},
		{http.MethodHead, "", nil, (*request).headBucket},
		{http.MethodPut, "", nil, (*request).createBucket},
		{http.MethodDelete, "", nil, (*request).deleteBucket},
		{http.MethodPost, "delete", nil, (*request).deleteObjects},
	}
	objectRoutes = []route{
		{http.MethodGet, "", readParameters, (*request).getObject},
		{http.MethodHead, "", readParameters, (*request).headObject},
		{http.MethodPut, "", nil, (*request).putObject},
		{http.MethodDelete, "", []string{"versionId"}, (*request).deleteObject},
		{http.MethodGet, "tagging", []string{"versionId"}, (*request).getObjectTagging},
		{http.MethodPost, "uploads", nil, (*request).createUpload},
		{http.MethodPut, "uploadId", []string{"partNumber"}, (*request).uploadPart},
		{http.MethodGet, "uploadId", []string{"max-parts", "part-number-marker"}, (*request).listParts},
		{http.MethodPost, "uploadId", nil, (*request).completeUpload},
		{http.MethodDelete, "uploadId", nil, (*request).abortUpload},
	}
)

// unsupportedHeaders ask for a behavior that must not be ignored. Each is a prefix of header names.
var unsupportedHeaders = []struct {
	prefix        string
	allowedValues []string
}{
	{"X-Amz-Acl", []string{"private", "bucket-owner-full-control"}},
	{"X-Amz-Bucket-Object-Lock-Enabled", []string{"false", "False"}},
	{"X-Amz-Copy-Source-Server-Side-Encryption", nil},
	{"X-Amz-Grant-", nil},
	{"X-Amz-Object-Lock-", nil},
	{"X-Amz-Server-Side-Encryption", nil},
	{"X-Amz-Storage-Class", []string{"STANDARD"}},
	{"X-Amz-Tagging", []string{"COPY", "REPLACE"}}, // the values are those of X-Amz-Tagging-Directive
	{"X-Amz-Website-Redirect-Location", nil},
	{"X-Amz-Write-Offset-Bytes", nil},
}

func (r *request) runOperation() error {
	uri := r.exchange.Request().URI()
	path, err := url.PathUnescape(string(uri.PathOriginal()))
	if err != nil || !utf8.ValidString(path) {
		return s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	// versitygw encodes this path again for the canonical request.
	uri.SetPath(path)
	r.bucket, r.key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err := r.authenticateCaller(); err != nil {
		return err
	}
	routes := serviceRoutes
	switch {
	case r.key != "":
		routes, err = objectRoutes, validateObjectName(r.bucket, r.key)
	case r.bucket != "":
		routes = bucketRoutes
	}
	if err != nil {
		return err
	}
	if err := r.validateHeaders(); err != nil {
		return err
	}
	if err := validateVersionID(r.key, r.getQuery("versionId")); err != nil {
		return err
	}
	for index := range routes {
		if r.matchesRoute(&routes[index]) {
			return routes[index].handle(r)
		}
	}
	return newNotImplementedError("this %s operation", r.exchange.Method())
}

func (r *request) matchesRoute(candidate *route) bool {
	if r.exchange.Method() != candidate.method || candidate.selector != "" && !r.hasQuery(candidate.selector) {
		return false
	}
	for name := range r.exchange.Request().URI().QueryArgs().All() {
		isExtension := len(name) > 2 && strings.EqualFold(string(name[:2]), "x-")
		if !isExtension && string(name) != candidate.selector && !slices.Contains(candidate.parameters, string(name)) {
			return false
		}
	}
	return true
}

func (r *request) validateHeaders() error {
	for name, value := range r.exchange.Request().Header.All() {
		for _, header := range unsupportedHeaders {
			hasPrefix := len(name) >= len(header.prefix) && string(name[:len(header.prefix)]) == header.prefix
			if hasPrefix && len(value) > 0 && !slices.Contains(header.allowedValues, string(value)) {
				return newNotImplementedError("the header %s", name)
			}
		}
	}
	return nil
}

// validateObjectName checks that bucket and key form a Quire key that S3 callers may use.
func validateObjectName(bucket, key string) error {
	switch maxBytes := quire.MaxKeyBytes - len(bucket) - 1; {
	case bucket == "":
		return s3err.GetBucketErr(s3err.ErrInvalidBucketName, bucket)
	case key == "" || !utf8.ValidString(key):
		return newInvalidArgumentError("The key %q is empty or is not UTF-8.", key)
	case len(key) > maxBytes:
		return s3err.GetKeyTooLongErr(int64(len(key)), int64(maxBytes))
	case strings.Contains(key, internalDirectory):
		return newInvalidArgumentError("A key that contains %q is reserved for multipart uploads.", internalDirectory)
	}
	return nil
}

func validateVersionID(key, versionID string) error {
	if versionID != "" && versionID != nullVersionID {
		return s3err.GetNoSuchVersionErr(key, versionID)
	}
	return nil
}
