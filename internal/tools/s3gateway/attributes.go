package s3gateway

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/net/http/httpguts"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// Names of the metadata that S3 needs. No header name has a colon, so a caller cannot set them.
const (
	internalNamePrefix = keyspace.S3MetadataPrefix
	digestsName        = internalNamePrefix + "digests"
	uploadIDName       = keyspace.S3UploadIDName
)

// digestBindingBytes is the length of the SHA-256 prefix that ties digests to their body.
const digestBindingBytes = 8

const maxUserMetadataBytes = 2 << 10

// contentHeaders are stored as metadata, and a query parameter overrides each in a response.
var contentHeaders = []struct{ header, metadataName, parameter string }{
	{"Cache-Control", internalNamePrefix + "cache-control", "response-cache-control"},
	{"Content-Disposition", internalNamePrefix + "content-disposition", "response-content-disposition"},
	{"Content-Encoding", internalNamePrefix + "content-encoding", "response-content-encoding"},
	{"Content-Language", internalNamePrefix + "content-language", "response-content-language"},
	{"Expires", internalNamePrefix + "expires", "response-expires"},
}

// attributes is what a request says about an object. metadata is never nil.
type attributes struct {
	contentType string
	metadata    map[string]string
}

func (r *request) parseAttributes() (attributes, error) {
	metadata, err := r.parseUserMetadata()
	if err != nil {
		return attributes{}, err
	}
	for _, content := range contentHeaders {
		value := r.getHeader(content.header)
		if content.header == "Content-Encoding" {
			value = removeChunkedEncoding(value)
		}
		if value != "" {
			metadata[content.metadataName] = value
		}
	}
	return attributes{contentType: r.getHeader("Content-Type"), metadata: metadata}, r.validateObjectType(r.getHeader("Content-Type"))
}

// parseUserMetadata joins the values of a repeated name with commas, as S3 does. Unlike versitygw's
// parser, it sees the headers that came from the query.
func (r *request) parseUserMetadata() (map[string]string, error) {
	metadata, metadataBytes := map[string]string{}, 0
	for header, value := range r.head.Request().Header.All() {
		name, isMetadata := strings.CutPrefix(string(header), metadataHeaderPrefix)
		if !isMetadata {
			continue
		}
		if name = strings.ToLower(name); !httpguts.ValidHeaderFieldName(name) {
			return nil, newInvalidArgumentError("The metadata name %q is not a valid header name.", name)
		}
		if previous, isRepeated := metadata[name]; isRepeated {
			metadata[name], metadataBytes = previous+","+string(value), metadataBytes+len(",")+len(value)
		} else {
			metadata[name], metadataBytes = string(value), metadataBytes+len(name)+len(value)
		}
	}
	if metadataBytes > maxUserMetadataBytes {
		return nil, s3err.GetMetadataTooLargeErr(metadataBytes, maxUserMetadataBytes)
	}
	return metadata, nil
}

// removeChunkedEncoding removes aws-chunked, which describes the request and not the object.
func removeChunkedEncoding(encodings string) string {
	var kept []string
	for encoding := range strings.SplitSeq(encodings, ",") {
		if strings.TrimSpace(encoding) != "aws-chunked" {
			kept = append(kept, encoding)
		}
	}
	return strings.TrimSpace(strings.Join(kept, ","))
}

// setAttributeHeaders describes info, whose metadata may be any text that a native put has stored.
func (r *request) setAttributeHeaders(info *quire.ObjectInfo) {
	r.setHeader("Content-Type", contenttype.EncodeHeaderValue(cmp.Or(r.getQuery("response-content-type"), info.ContentType)))
	for _, content := range contentHeaders {
		r.setHeader(content.header, contenttype.EncodeHeaderValue(cmp.Or(r.getQuery(content.parameter), info.Metadata[content.metadataName])))
	}
	omittedCount := 0
	for name, value := range info.Metadata {
		if httpguts.ValidHeaderFieldName(name) {
			r.addHeader("x-amz-meta-"+strings.ToLower(name), contenttype.EncodeHeaderValue(value))
		} else if !strings.HasPrefix(name, internalNamePrefix) {
			omittedCount++
		}
	}
	if omittedCount > 0 {
		r.setHeader("x-amz-missing-meta", strconv.Itoa(omittedCount))
	}
}

// digests holds what S3 clients compare a body with.
type digests struct {
	// etag has no quotes.
	etag      string
	algorithm types.ChecksumAlgorithm
	// checksum is base64, followed by "-" and the part count if it is composite.
	checksum string
}

// encodeValue returns the metadata value for a body. It starts with a part of the body's SHA-256, so
// that a native put of another body with the old metadata does not inherit the digests.
func (d digests) encodeValue(bodySHA256 [sha256.Size]byte) string {
	value := hex.EncodeToString(bodySHA256[:digestBindingBytes]) + " " + d.etag
	if d.algorithm != "" {
		value += " " + string(d.algorithm) + " " + d.checksum
	}
	return value
}

// getDigests returns the stored digests. Without any, the ETag is derived from the SHA-256 and has
// the form of a multipart ETag, which clients do not take for an MD5.
func getDigests(info *quire.ObjectInfo) digests {
	var binding [2 * digestBindingBytes]byte
	hex.Encode(binding[:], info.SHA256[:digestBindingBytes])
	storedBinding, fields, _ := strings.Cut(info.Metadata[digestsName], " ")
	etag, fields, _ := strings.Cut(fields, " ")
	if storedBinding != string(binding[:]) || !isPlainETag(etag) {
		return digests{etag: hex.EncodeToString(info.SHA256[:16]) + "-1"}
	}
	algorithm, checksum, _ := strings.Cut(fields, " ")
	return digests{etag: etag, algorithm: types.ChecksumAlgorithm(algorithm), checksum: checksum}
}

// isPlainETag reports whether etag needs no escaping in a header or in XML.
func isPlainETag(etag string) bool {
	for _, character := range []byte(etag) {
		if (character < '0' || character > '9') && (character < 'a' || character > 'f') && character != '-' {
			return false
		}
	}
	return etag != ""
}

// getDigestsWithChecksum is getDigests with the SHA-256 as the checksum if no other is stored.
func getDigestsWithChecksum(info *quire.ObjectInfo) digests {
	result := getDigests(info)
	if result.algorithm == "" || utils.IsChecksumAlgorithmValid(result.algorithm) != nil {
		result.algorithm, result.checksum = types.ChecksumAlgorithmSha256, base64.StdEncoding.EncodeToString(info.SHA256[:])
	}
	return result
}

func (d digests) quoteETag() string { return `"` + d.etag + `"` }

func (d digests) getChecksumType() types.ChecksumType {
	switch {
	case d.algorithm == "":
		return ""
	case strings.Contains(d.checksum, "-"):
		return types.ChecksumTypeComposite
	}
	return types.ChecksumTypeFullObject
}

func (r *request) setChecksumHeaders(d digests) {
	r.setHeader("x-amz-checksum-"+strings.ToLower(string(d.algorithm)), d.checksum)
	r.setHeader("x-amz-checksum-type", string(d.getChecksumType()))
}
