package s3gateway

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/versity/versitygw/s3err"

	"github.com/palisade-docs/quire"
)

// route is one operation.
type route struct {
	method string
	// selector is the query parameter that the operation requires, if any.
	selector string
	// parameters are the others that it accepts. Any further one may select an operation that is not
	// implemented, such as DELETE ?tagging, so the route does not match.
	parameters []string
	// headers are the significant headers that it honors. One with copySourceHeader requires that header.
	headers headerSet
	handle  func(*request) error
}

var (
	readParameters = []string{
		"versionId", "partNumber", "response-cache-control", "response-content-disposition", "response-content-encoding",
		"response-content-language", "response-content-type", "response-expires",
	}
	serviceRoutes = []route{
		{http.MethodGet, "", []string{"prefix", "max-buckets", "continuation-token", "bucket-region"}, nil, (*request).listBuckets},
	}
	bucketRoutes = []route{
		{http.MethodGet, "list-type", []string{"prefix", "delimiter", "max-keys", "encoding-type", "continuation-token", "start-after", "fetch-owner"}, listHeaders, (*request).listObjectsV2},
		{http.MethodGet, "", []string{"prefix", "delimiter", "max-keys", "encoding-type", "marker"}, listHeaders, (*request).listObjectsV1},
		{http.MethodGet, "versions", []string{"prefix", "delimiter", "max-keys", "encoding-type", "key-marker", "version-id-marker"}, listHeaders, listObjectVersions},
		{http.MethodGet, "uploads", []string{"prefix", "delimiter", "max-uploads", "encoding-type", "key-marker", "upload-id-marker"}, nil, (*request).listUploads},
		{http.MethodGet, "location", nil, nil, (*request).getBucketLocation},
		{http.MethodGet, "versioning", nil, nil, getBucketVersioning},
		{http.MethodPut, "versioning", nil, payloadHeaders, putBucketVersioning},
		{http.MethodGet, "lifecycle", nil, nil, getBucketLifecycle},
		{http.MethodPut, "lifecycle", nil, lifecycleHeaders, putBucketLifecycle},
		{http.MethodDelete, "lifecycle", nil, nil, deleteBucketLifecycle},
		{http.MethodGet, "cors", nil, nil, getBucketCORS},
		{http.MethodPut, "cors", nil, payloadHeaders, putBucketCORS},
		{http.MethodDelete, "cors", nil, nil, deleteBucketCORS},
		{http.MethodHead, "", nil, nil, (*request).headBucket},
		{http.MethodPut, "", nil, createBucketHeaders, (*request).createBucket},
		{http.MethodDelete, "", nil, nil, (*request).deleteBucket},
		{http.MethodPost, "delete", nil, batchDeleteHeaders, (*request).deleteObjects},
	}
	objectRoutes = []route{
		{http.MethodGet, "", readParameters, readHeaders, (*request).getObject},
		{http.MethodHead, "", readParameters, readHeaders, (*request).headObject},
		{http.MethodPut, "", nil, copyHeaders, (*request).copyObject},
		{http.MethodPut, "", nil, putHeaders, (*request).putObject},
		{http.MethodDelete, "", []string{"versionId"}, deleteHeaders, (*request).deleteObject},
		{http.MethodGet, "tagging", []string{"versionId"}, nil, (*request).getObjectTagging},
		{http.MethodPost, "uploads", nil, createUploadHeaders, (*request).createUpload},
		{http.MethodPut, "uploadId", []string{"partNumber"}, copyPartHeaders, (*request).copyPart},
		{http.MethodPut, "uploadId", []string{"partNumber"}, payloadHeaders, (*request).uploadPart},
		{http.MethodGet, "uploadId", []string{"max-parts", "part-number-marker"}, nil, (*request).listParts},
		{http.MethodPost, "uploadId", nil, completionHeaders, (*request).completeUpload},
		{http.MethodDelete, "uploadId", nil, nil, (*request).abortUpload},
	}
)

func (r *request) runOperation() error {
	if err := validateHead(r.wire.source); err != nil {
		return err
	}
	uri := r.head.Request().URI()
	encodedPath := string(uri.PathOriginal())
	path, err := url.PathUnescape(encodedPath)
	if err != nil || !utf8.ValidString(path) {
		return s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	// versitygw encodes this path again for the canonical request.
	uri.SetPath(path)
	r.bucket, r.key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if r.head.Method() == http.MethodOptions {
		return answerPreflight(r)
	} else if _, err := applyCORSRules(r); err != nil {
		return err
	}
	if err := r.authenticateCaller(encodedPath); err != nil {
		// A revoked token could otherwise keep its share of the connections.
		if r.server.anonymous.Listener.IsAssigned(r.wire.connection) {
			r.closeAfterResponse()
		}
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
	if err := r.copyQueryToHeaders(); err != nil {
		return err
	}
	for index := range routes {
		if r.matchesRoute(&routes[index]) {
			if err := r.validateInput(&routes[index]); err != nil {
				return err
			}
			if err := r.admitRequest(); err != nil {
				return err
			}
			return routes[index].handle(r)
		}
	}
	return newNotImplementedError("this %s operation", r.head.Method())
}

func (r *request) matchesRoute(candidate *route) bool {
	if r.head.Method() != candidate.method || candidate.selector != "" && !r.hasQuery(candidate.selector) {
		return false
	}
	if slices.Contains(candidate.headers, copySourceHeader) && r.getHeader(copySourceHeader) == "" {
		return false
	}
	for name := range r.head.Request().URI().QueryArgs().All() {
		isExtension := len(name) > 2 && strings.EqualFold(string(name[:2]), "x-")
		if !isExtension && string(name) != candidate.selector && !slices.Contains(candidate.parameters, string(name)) {
			return false
		}
	}
	return true
}

// validateInput refuses the input that the operation of selected would ignore.
func (r *request) validateInput(selected *route) error {
	var names []string
	for name := range r.head.Request().URI().QueryArgs().All() {
		names = append(names, string(name))
	}
	slices.Sort(names)
	for index := 1; index < len(names); index++ {
		if names[index] == names[index-1] {
			return newInvalidArgumentError("The query parameter %q is repeated.", names[index])
		}
	}
	if r.hasQuery("versionId") && r.getQuery("versionId") == "" {
		return newInvalidArgumentError("The versionId is empty.")
	}
	if !selected.headers.containsHeader(decodedLengthHeader) {
		if err := r.validateEmptyBody(); err != nil {
			return err
		}
	}
	return cmp.Or(r.validateHeaders(selected.headers), validateVersionID(r.key, r.getQuery("versionId")))
}

// validateEmptyBody consumes a byte of the body, because a chunked one may be empty.
func (r *request) validateEmptyBody() error {
	if r.key != "" && r.wire.remainingBytes == chunkedLength {
		// An operation that needs the witness gets the error again.
		_, _ = r.readInitialWitness()
	}
	switch count, err := r.wire.Read(make([]byte, 1)); {
	case count > 0:
		return newInvalidArgumentError("The request has a body, and this operation takes none.")
	case !errors.Is(err, io.EOF):
		return err
	}
	return nil
}

// validateObjectName checks that bucket and key form a Quire key that S3 callers may use.
func validateObjectName(bucket, key string) error {
	switch maxBytes := quire.MaxKeyBytes - len(bucket) - 1; {
	case bucket == "" || !utf8.ValidString(bucket):
		return s3err.GetBucketErr(s3err.ErrInvalidBucketName, bucket)
	case key == "" || !utf8.ValidString(key):
		return newInvalidArgumentError("The key %q is empty or is not UTF-8.", key)
	case len(key) > maxBytes:
		return s3err.GetKeyTooLongErr(int64(len(key)), int64(maxBytes))
	}
	return nil
}

func validateVersionID(key, versionID string) error {
	if versionID != "" && versionID != nullVersionID && parseVersionNumber(versionID) == 0 {
		return s3err.GetNoSuchVersionErr(key, versionID)
	}
	return nil
}
