package publicapi

import (
	"net/http"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

// significantHeaderPrefixes match the headers that change the meaning of a plain HTTP call.
var significantHeaderPrefixes = []string{
	"If-", "Quire-", "Range", "Content-Range", "Content-Md5", "Content-Digest", "Repr-Digest", "Digest", "Content-Disposition", "Content-Language",
	"X-Amz-Checksum-", "X-Checksum-", "X-Goog-Hash",
}

// No response has Last-Modified, so If-Modified-Since is always true, as RFC 9110 specifies.
var readHeaders = []string{"If-Match", "If-None-Match", "If-Modified-Since", "If-Range", "Range"}

// supportedHeaders holds the significant headers that each method honors.
var supportedHeaders = map[string][]string{
	http.MethodGet:    readHeaders,
	http.MethodHead:   readHeaders,
	http.MethodPut:    {"If-Match", "If-None-Match", metadataHeader, sha256Header},
	http.MethodDelete: {"If-Match", "If-None-Match"},
	http.MethodPost:   {sha256Header},
}

// singleValueHeaders are those of which a call reads only the first value.
var singleValueHeaders = []string{"Content-Type", "Content-Encoding", "Range", "If-Range", sha256Header, previousPartHeader, api.LineageHeader}

// validateHeaders refuses the input that the method of request would ignore.
func validateHeaders(request *http.Request) error {
	supported, isKnownMethod := supportedHeaders[request.Method]
	if !isKnownMethod {
		return nil
	}
	if request.URL.Path == uploadPartsPath {
		supported = []string{previousPartHeader}
	}
	for name, values := range request.Header {
		isSignificant := slices.ContainsFunc(significantHeaderPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
		switch {
		case isSignificant && name != api.LineageHeader && !slices.Contains(supported, name):
			return errcode.New(errcode.InvalidArgument, "header %.40s is not supported; %s takes %s", name, request.Method, strings.Join(supported, ", "))
		case len(values) > 1 && slices.Contains(singleValueHeaders, name):
			return errcode.New(errcode.InvalidArgument, "header %s has %d values; expected one", name, len(values))
		}
	}
	return nil
}
