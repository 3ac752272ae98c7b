package s3gateway_test

import (
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/s3gateway"
)

func TestWrongAndRevokedCredentialsAreRefused(t *testing.T) {
	f := startFixture(t)
	for code, token := range map[string]quire.Token{
		"SignatureDoesNotMatch": {AccessKeyID: f.token.AccessKeyID, Secret: "wrong"},
		"InvalidAccessKeyId":    {AccessKeyID: "unknown", Secret: f.token.Secret},
	} {
		_, err := f.newClient(token).PutObject(f.ctx, newPutInput("key", createRandomBody(1<<20)))
		f.requireCode(err, code)
	}
	response, _ := f.sendRequest(http.MethodGet, f.url+"/acme", nil, "")
	f.requireEqual("status without a signature", response.StatusCode, http.StatusForbidden)
	f.requireNativeKeys("acme/")

	config := f.config
	config.Cluster.Token = f.token.GetCredential()
	if _, err := s3gateway.Connect(f.ctx, config); err == nil || !strings.Contains(err.Error(), "root credential") {
		t.Fatalf("a gateway without the root credential started with error %v", err)
	}

	f.revokeToken()
}

func TestRevocationEndsADownload(t *testing.T) {
	f := startFixture(t)
	// The gateway reads all of this body ahead.
	f.putObject("key", createRandomBody(12<<20))
	output, err := f.client.GetObject(f.ctx, newGetInput("key"))
	f.requireNoError(err)
	defer output.Body.Close()
	f.revokeToken()
	if byteCount, err := io.Copy(io.Discard, output.Body); err == nil {
		t.Fatalf("the download delivered all %d bytes after the revocation", byteCount)
	}
}

// revokeToken returns once the gateway refuses the fixture's token.
func (f *fixture) revokeToken() {
	f.requireNoError(f.native.RevokeToken(f.ctx, f.token.AccessKeyID))
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		_, err := f.client.ListBuckets(f.ctx, &s3.ListBucketsInput{})
		if getErrorCode(err) == "InvalidAccessKeyId" {
			break
		}
		if time.Now().After(deadline) {
			f.Fatalf("a revoked token gives error %v", err)
		}
	}
}

func TestReadOnlyTokenChangesNothing(t *testing.T) {
	f := startFixture(t)
	f.putObject("key", []byte("body"))
	f.client = f.newClient(f.createToken(quire.TokenOptions{ReadOnly: true}))
	f.requireBody(newGetInput("key"), []byte("body"))
	for _, size := range []int{1, 1 << 20} {
		_, err := f.client.PutObject(f.ctx, newPutInput("new", createRandomBody(size)))
		f.requireCode(err, "AccessDenied")
	}
	_, err := f.client.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("key")})
	f.requireCode(err, "AccessDenied")
	_, err = f.client.CreateMultipartUpload(f.ctx, &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: new("new")})
	f.requireCode(err, "AccessDenied")
	_, err = f.client.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: new("other")})
	f.requireCode(err, "AccessDenied")
	f.requireNativeKeys("acme/key")
}

// A put enters the queue of its key after the verification of its body, which would report BadDigest.
func TestReadOnlyPutIsRefusedBeforeItJoinsAWriteGroup(t *testing.T) {
	f := startFixture(t)
	input := newPutInput("key", []byte("body"))
	input.ContentMD5 = new("AAAAAAAAAAAAAAAAAAAAAA==")
	_, err := f.newClient(f.createToken(quire.TokenOptions{ReadOnly: true})).PutObject(f.ctx, input)
	f.requireCode(err, "AccessDenied")
}

func TestPrefixTokenStaysInsideItsPrefix(t *testing.T) {
	f := startFixture(t)
	f.putObject("private", []byte("private"))
	f.putNativeObjects("other/key")
	f.requireBuckets(f.newClient(f.createToken(quire.TokenOptions{Prefix: "ot", AllowPartialName: true})), "other")
	bucketClient := f.newClient(f.createToken(quire.TokenOptions{Prefix: "fresh/"}))
	f.requireBuckets(bucketClient)
	_, err := bucketClient.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: new("fresh")})
	f.requireNoError(err)
	f.requireBuckets(bucketClient, "fresh")

	f.client = f.newClient(f.createToken(quire.TokenOptions{Prefix: "acme/team/"}))
	f.requireBuckets(f.client, bucket)
	f.putObject("team/small", nil)
	completion := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("team/large")}, []byte("part"))
	listing, err := f.client.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: new(bucket), Prefix: new("team/"), Delimiter: new("/")})
	f.requireNoError(err)
	f.requireEqual("key count during an upload", *listing.KeyCount, int32(1))
	_, err = f.client.UploadPartCopy(f.ctx, &s3.UploadPartCopyInput{
		Bucket: new(bucket), Key: completion.Key, UploadId: completion.UploadId, PartNumber: new(int32(2)), CopySource: new("acme/private"),
	})
	f.requireCode(err, "AccessDenied")
	f.completeUpload(completion)

	_, err = f.client.GetObject(f.ctx, newGetInput("private"))
	f.requireCode(err, "AccessDenied")
	_, err = f.client.PutObject(f.ctx, newPutInput("private", nil))
	f.requireCode(err, "AccessDenied")
	_, err = f.client.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: new(bucket)})
	f.requireCode(err, "AccessDenied")
	_, err = f.client.CopyObject(f.ctx, &s3.CopyObjectInput{Bucket: new(bucket), Key: new("team/copy"), CopySource: new("other/key")})
	f.requireCode(err, "AccessDenied")
	_, err = f.client.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: new(bucket)})
	f.requireCode(err, "AccessDenied")
	deleted, err := f.client.DeleteObjects(f.ctx, &s3.DeleteObjectsInput{Bucket: new(bucket), Delete: &types.Delete{
		Objects: []types.ObjectIdentifier{{Key: new("private")}, {Key: new("team/small")}},
	}})
	f.requireNoError(err)
	f.requireEqual("error of the batch", *deleted.Errors[0].Code, "AccessDenied")
	f.requireNativeKeys("acme/private", "acme/team/large", "fresh/", "other/key")
	f.requireReceiptCount(1)
}

// responseHead is a response without its body.
type responseHead struct {
	StatusCode int
	Header     http.Header
}

func (f *fixture) sendRequest(method, url string, header http.Header, body string) (responseHead, string) {
	request, err := http.NewRequestWithContext(f.ctx, method, url, strings.NewReader(body))
	f.requireNoError(err)
	maps.Copy(request.Header, header)
	response, err := f.httpClient.Do(request)
	f.requireNoError(err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	f.requireNoError(err)
	return responseHead{StatusCode: response.StatusCode, Header: response.Header}, string(content)
}

func TestPresignedURLs(t *testing.T) {
	f := startFixture(t)
	const page = "<script>document.title = 'ran'</script>"
	presigner := s3.NewPresignClient(f.client)
	put, err := presigner.PresignPutObject(f.ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: new("a page+.html"), Metadata: map[string]string{"owner": "ada"}})
	f.requireNoError(err)
	response, content := f.sendRequest(put.Method, put.URL, put.SignedHeader, page)
	f.requireEqual("response to the put", []any{response.StatusCode, content}, []any{http.StatusOK, ""})

	input := newGetInput("a page+.html")
	input.ResponseContentDisposition = new(`inline; filename="a b.html"`)
	get, err := presigner.PresignGetObject(f.ctx, input)
	f.requireNoError(err)
	response, content = f.sendRequest(get.Method, get.URL, nil, "")
	f.requireEqual("body", content, page)
	for name, expected := range map[string]string{
		"Content-Security-Policy": "sandbox", "X-Content-Type-Options": "nosniff", "Content-Type": "text/html; charset=utf-8",
		"Content-Disposition": *input.ResponseContentDisposition, "X-Amz-Meta-Owner": "ada",
	} {
		f.requireEqual(name, response.Header.Get(name), expected)
	}
	_, content = f.sendRequest(get.Method, get.URL, http.Header{"Range": {"bytes=0-1"}, "If-Range": {`"0"`}}, "")
	f.requireEqual("body after a failed If-Range", content, page)
	response, _ = f.sendRequest(get.Method, strings.Replace(get.URL, ".html", ".txt", 1), nil, "")
	f.requireEqual("status for another key", response.StatusCode, http.StatusForbidden)

	unsigned, err := http.NewRequest(http.MethodGet, f.url+"/acme?X-Amz-Expires=60", nil)
	f.requireNoError(err)
	expiredURL, _, err := v4.NewSigner().PresignHTTP(f.ctx, f.getCredentials(), unsigned, "UNSIGNED-PAYLOAD", "s3", signingRegion, time.Now().Add(-time.Hour))
	f.requireNoError(err)
	if _, content = f.sendRequest(http.MethodGet, expiredURL, nil, ""); !strings.Contains(content, "expired") {
		t.Fatalf("an expired URL returned %s", content)
	}
}
