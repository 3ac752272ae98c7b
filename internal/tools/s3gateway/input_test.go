package s3gateway_test

import (
	"encoding/xml"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/palisade-docs/quire"
)

func disablePathEscaping(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }

// sendSigned sends "METHOD TARGET" with "Name: value" headers, and returns the error code and the body.
func (f *fixture) sendSigned(requestLine, body string, headerLines ...string) (code, content string) {
	f.Helper()
	method, target, _ := strings.Cut(requestLine, " ")
	request, err := http.NewRequest(method, f.url+target, nil)
	f.requireNoError(err)
	for _, line := range append(headerLines, "X-Amz-Content-Sha256: "+unsignedPayload) {
		name, value, _ := strings.Cut(line, ": ")
		request.Header.Add(name, value)
	}
	f.requireNoError(v4.NewSigner(disablePathEscaping).SignHTTP(f.ctx, f.getCredentials(), request, unsignedPayload, "s3", signingRegion, time.Now()))
	response, content := f.sendRequest(method, request.URL.String(), request.Header, body)
	var failure struct{ Code string }
	if response.StatusCode >= http.StatusBadRequest {
		f.requireNoError(xml.Unmarshal([]byte(content), &failure))
	}
	return failure.Code, content
}

func (f *fixture) requireSubstring(text, expected string) {
	f.Helper()
	if !strings.Contains(text, expected) {
		f.Errorf("%q lacks %q", text, expected)
	}
}

func TestCopySourceIsSplitBeforeItIsDecoded(t *testing.T) {
	f := startFixture(t)
	f.putObject("doc", []byte("doc"))
	for _, key := range []string{"doc?versionId=null", "doc?versionId=", "doc?versionId=7", "doc%3FversionId=null"} {
		f.putObject(key, []byte(key))
		for _, suffix := range []string{"", "?versionId=null"} {
			for _, bucketPrefix := range []string{"acme/", "/acme/", "acme%2F"} {
				f.requireNoError(discardResult(f.copyObject(bucketPrefix+url.QueryEscape(key)+suffix, "copy")))
				f.requireBody(newGetInput("copy"), []byte(key))
			}
		}
	}
}

func TestResponsesAlterNoKey(t *testing.T) {
	f := startFixture(t)
	f.putNativeObjects("a\x01b/key")
	f.requireBuckets(f.client, bucket)
	upload := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("a\x01b/c")})
	for target, expected := range map[string]string{
		"/acme?uploads":                              "<Key>a&#x1;b/c</Key>",
		"/acme?uploads&delimiter=/":                  "<Prefix>a&#x1;b/</Prefix>",
		"/acme?uploads&encoding-type=url":            "<Key>a%01b/c</Key>",
		"/acme/a%01b/c?uploadId=" + *upload.UploadId: "</Bucket><UploadId>",
	} {
		_, content := f.sendSigned("GET "+target, "")
		f.requireSubstring(content, expected)
	}
}

func TestInputIsHonoredOrRefused(t *testing.T) {
	f := startFixture(t)
	f.putObject("key", []byte("body"))
	f.putObject("source", []byte("other"))
	upload := "/acme/key?uploadId=" + *f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key")}).UploadId
	const past, copySource = "Sat, 01 Jan 2000 00:00:00 GMT", "X-Amz-Copy-Source: acme/source"
	getVersion := func() quire.Version {
		listing, err := f.native.List(f.ctx, "")
		f.requireNoError(err)
		return listing.Version
	}
	for _, test := range []struct{ requestLine, headers, body, code string }{
		{"GET /acme?list-type=3", "", "", "InvalidArgument"},
		{"GET /acme?versions&key-marker=a&version-id-marker=7", "", "", "InvalidArgument"},
		{"GET /acme?prefix=a&prefix=b", "", "", "InvalidArgument"},
		{"GET /acme", `If-Match: "0"`, "", "NotImplemented"},
		{"GET /acme/key", "X-Amz-Checksum-Mode: other", "", "NotImplemented"},
		{"GET /acme/key", "X-Amz-Expected-Bucket-Owner: 123456789012", "", "AccessDenied"},
		{"GET /acme/key", "If-Unmodified-Since: yesterday", "", "InvalidArgument"},
		{"PUT /acme/key", "Content-Range: bytes 2-3/10", "xy", "NotImplemented"},
		{"PUT /acme/key", "Range: bytes=2-3", "xy", "NotImplemented"},
		{"PUT /acme/key", "If-Modified-Since: " + past, "xy", "NotImplemented"},
		{"PUT /acme/key", "If-Unmodified-Since: 2000-01-01", "xy", "InvalidArgument"},
		{"PUT /acme/key", "If-Match: ", "xy", "InvalidArgument"},
		{"PUT /acme/key", "If-None-Match: \"0\"\nIf-None-Match: *", "xy", "InvalidArgument"},
		{"PUT /acme/key", "Content-Md5: ", "xy", "InvalidDigest"},
		{"PUT /acme/key", "X-Amz-Tagging: COPY", "xy", "NotImplemented"},
		{"PUT /acme/key", "X-Amz-Checksum-Type: COMPOSITE", "xy", "NotImplemented"},
		{"PUT /acme/key", "X-Amz-Rename-Source: acme/source", "", "NotImplemented"},
		{"PUT /acme/key?x-amz-server-side-encryption=AES256", "", "xy", "NotImplemented"},
		{"PUT /acme/key?x-amz-meta-a=1%0A2", "", "xy", "InvalidArgument"},
		{"PUT /acme/key", "X-Amz-Copy-Source: ", "", "InvalidArgument"},
		{"PUT /acme/key", copySource, "xy", "InvalidArgument"},
		{"PUT /acme/key", copySource + "?partNumber=1", "", "InvalidArgument"},
		{"PUT /acme/key", copySource + "\nX-Amz-Copy-Source-Range: bytes=0-1", "", "NotImplemented"},
		{"PUT /acme/key", copySource + "\nX-Amz-Source-Expected-Bucket-Owner: 123456789012", "", "AccessDenied"},
		{"PUT /acme/key", copySource + "\nX-Amz-Checksum-Crc32: AAAAAQ==", "", "NotImplemented"},
		{"POST /acme/key?uploads", "If-None-Match: *", "", "NotImplemented"},
		{"PUT " + upload + "&partNumber=1", `If-Match: "0"`, "xy", "NotImplemented"},
		{"PUT " + upload + "&partNumber=1", "Content-Range: bytes 2-3/10", "xy", "NotImplemented"},
		{"DELETE " + upload, "X-Amz-If-Match-Initiated-Time: " + past, "", "NotImplemented"},
		{"PUT /tagged", "", "<CreateBucketConfiguration><Tags><Tag/></Tags></CreateBucketConfiguration>", "NotImplemented"},
		{"PUT /malformed", "", "text", "MalformedXML"},
		{"PUT /owned", "X-Amz-Object-Ownership: ObjectWriter", "", "NotImplemented"},
		{"DELETE /acme/key", "If-Unmodified-Since: " + past, "", "PreconditionFailed"},
		{"DELETE /acme/key", "If-None-Match: *", "", "PreconditionFailed"},
		{"DELETE /acme/key", "X-Amz-Expected-Bucket-Owner: 123456789012", "", "AccessDenied"},
		{"DELETE /acme/key?versionId=", "", "", "InvalidArgument"},
		{"POST /acme?delete", `If-Match: "0"`, "<Delete><Object><Key>key</Key></Object></Delete>", "NotImplemented"},
		{"POST /acme?delete", "", "<Delete><Object><Key>key</Key><Etag>0</Etag></Object></Delete>", "MalformedXML"},
	} {
		version := getVersion()
		code, _ := f.sendSigned(test.requestLine, test.body, strings.FieldsFunc(test.headers, func(character rune) bool { return character == '\n' })...)
		if commitCount := getVersion() - version; code != test.code || commitCount != 0 {
			t.Errorf("%s with %q returned code %q after %d commits, expected %q and none", test.requestLine, test.headers, code, commitCount, test.code)
		}
	}
}

func TestOptionalInputTakesEffect(t *testing.T) {
	f := startFixture(t)
	code, _ := f.sendSigned("PUT /acme/key", "body", "X-Amz-Checksum-Algorithm: CRC32C")
	f.requireEqual("code and presence of the checksum", []any{code, f.requireBody(newGetInput("key"), []byte("body")).ChecksumCRC32C != nil}, []any{"", true})
	buckets, err := f.client.ListBuckets(f.ctx, &s3.ListBucketsInput{BucketRegion: new("us-west-2")})
	f.requireNoError(err)
	f.requireEqual("bucket count of another region", len(buckets.Buckets), 0)
	listing, err := f.client.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: new(bucket), FetchOwner: new(true), ExpectedBucketOwner: buckets.Owner.ID})
	f.requireNoError(err)
	f.requireEqual("owner", listing.Contents[0].Owner.ID, buckets.Owner.ID)
}

func TestPresignedPutStoresTheMetadataOfItsQuery(t *testing.T) {
	f := startFixture(t)
	request, err := http.NewRequest(http.MethodPut, f.url+"/acme/key?X-Amz-Expires=600&x-amz-meta-owner=ada%20l", nil)
	f.requireNoError(err)
	signedURL, _, err := v4.NewSigner().PresignHTTP(f.ctx, f.getCredentials(), request, unsignedPayload, "s3", signingRegion, time.Now())
	f.requireNoError(err)
	_, content := f.sendRequest(http.MethodPut, signedURL, nil, "body")
	f.requireEqual("response", content, "")
	f.requireEqual("metadata", f.headObject("key").Metadata, map[string]string{"owner": "ada l"})
}

func TestSecondCompletionMustRepeatTheFirst(t *testing.T) {
	f := startFixture(t)
	completion := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key")}, []byte("first"), []byte("second"))
	parts := completion.MultipartUpload.Parts
	completion.MultipartUpload.Parts = parts[:1]
	f.completeUpload(completion)
	f.completeUpload(completion)
	completion.MultipartUpload.Parts = parts[1:]
	f.requireCode(discardResult(f.client.CompleteMultipartUpload(f.ctx, completion)), "NoSuchUpload")
	completion.MultipartUpload.Parts, completion.MpuObjectSize = parts[:1], new(int64(99))
	f.requireCode(discardResult(f.client.CompleteMultipartUpload(f.ctx, completion)), "NoSuchUpload")
	f.requireBody(newGetInput("key"), []byte("first"))
}

// callbackReader is an empty reader that runs a function when it is read.
type callbackReader func()

func (c callbackReader) Read([]byte) (int, error) {
	c()
	return 0, io.EOF
}

func TestSlowPutDoesNotRecreateADeletedBucket(t *testing.T) {
	f := startFixture(t)
	// The first segment exceeds the socket buffers, so the gateway has accepted the put at its end.
	segment, deleteErrors := strings.Repeat("x", 32<<20), make(chan error, 1)
	deleteBucket := func() {
		deleteErrors <- discardResult(f.client.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: new(bucket)}))
	}
	request := f.signPut(unsignedPayload, http.Header{})
	request.Body = io.NopCloser(io.MultiReader(strings.NewReader(segment), callbackReader(deleteBucket), strings.NewReader("x")))
	request.ContentLength = int64(len(segment) + 1)
	response, err := f.httpClient.Do(request)
	f.requireNoError(err)
	defer response.Body.Close()
	f.requireNoError(<-deleteErrors)
	f.requireEqual("status", response.StatusCode, http.StatusNotFound)
	f.requireNativeKeys()
}

func TestWritesSeeABucketDeletionOnAnotherGateway(t *testing.T) {
	f := startFixture(t)
	first := s3.New(f.client.Options(), func(options *s3.Options) { options.BaseEndpoint = new(f.url) })
	f.startGateway()
	f.putNativeObjects("other/key")
	for range 2 {
		f.requireNoError(discardResult(first.PutObject(f.ctx, newPutInput("key", nil))))
	}
	f.requireNoError(discardResult(f.client.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("key")})))
	f.requireNoError(discardResult(f.client.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: new(bucket)})))
	f.requireCode(discardResult(first.CreateMultipartUpload(f.ctx, &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: new("key")})), "NoSuchBucket")
	f.requireCode(discardResult(first.CopyObject(f.ctx, &s3.CopyObjectInput{Bucket: new(bucket), Key: new("key"), CopySource: new("other/key")})), "NoSuchBucket")
	f.requireCode(discardResult(first.PutObject(f.ctx, newPutInput("key", nil))), "NoSuchBucket")
	f.requireNativeKeys("other/key")
}

func TestBatchDeleteIgnoresNoElement(t *testing.T) {
	f := startFixture(t)
	f.putObject("key", []byte("body"))
	for elements, expected := range map[string]string{
		"<ETag></ETag></Object>":                 "InvalidArgument",
		"<ETag><Value>0</Value></ETag></Object>": "InvalidArgument",
		"<Size/></Object>":                       "InvalidArgument",
		"<LastModifiedTime/></Object>":           "InvalidArgument",
		"<ETag>0</ETag><ETag>*</ETag></Object>":  "MalformedXML",
		"<Key>other</Key></Object>":              "MalformedXML",
		"</Object><ETag>0</ETag>":                "MalformedXML",
	} {
		code, _ := f.sendSigned("POST /acme?delete", "<Delete><Object><Key>key</Key>"+elements+"</Delete>")
		f.requireEqual("the error for "+elements, code, expected)
	}
	f.requireBody(newGetInput("key"), []byte("body"))
}

func TestStreamingPayloadHasTheSizeLimit(t *testing.T) {
	f := startFixture(t)
	request := f.signPut(unsignedChunks, http.Header{"X-Amz-Decoded-Content-Length": {"5368709121"}, "X-Amz-Trailer": {"x-amz-checksum-crc32"}})
	f.requireEqual("the error", f.sendPut(request, []byte("1\r\na\r\n"), 0), "EntityTooLarge")
}

func TestPresignedURLFromTheFutureIsRefused(t *testing.T) {
	f := startFixture(t)
	f.putObject("key", nil)
	for skew, expected := range map[time.Duration]int{10 * time.Minute: http.StatusOK, 24 * time.Hour: http.StatusForbidden} {
		request, err := http.NewRequest(http.MethodGet, f.url+"/acme/key?X-Amz-Expires=3600", nil)
		f.requireNoError(err)
		signedURL, _, err := v4.NewSigner().PresignHTTP(f.ctx, f.getCredentials(), request, unsignedPayload, "s3", signingRegion, time.Now().Add(skew))
		f.requireNoError(err)
		response, _ := f.sendRequest(http.MethodGet, signedURL, http.Header{}, "")
		f.requireEqual("the status with a skew of "+skew.String(), response.StatusCode, expected)
	}
}
