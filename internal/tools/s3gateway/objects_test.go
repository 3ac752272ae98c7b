package s3gateway_test

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/s3gateway"
)

func TestBodiesRoundTrip(t *testing.T) {
	for name, options := range map[string][]fixtureOption{"signed payload": nil, "trailer": {withTLS}} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, options...)
			algorithms := []types.ChecksumAlgorithm{"", "CRC32C", "CRC64NVME", "SHA1", "SHA256"}
			for index, size := range []int{0, 1, 2 << 10, 8<<10 + 1, 256 << 10, 256<<10 + 1, 4 << 20, 9<<20 + 3} {
				body := createRandomBody(size)
				input := newPutInput("body", body)
				input.ChecksumAlgorithm = algorithms[index%len(algorithms)]
				put, err := f.client.PutObject(f.ctx, input)
				f.requireNoError(err)
				f.requireEqual("ETag", *put.ETag, fmt.Sprintf(`"%x"`, md5.Sum(body)))
				output := f.requireBody(newGetInput("body"), body)
				f.requireEqual("ETag of the get", output.ETag, put.ETag)
				f.requireEqual("checksums", []*string{output.ChecksumCRC32, output.ChecksumCRC64NVME}, []*string{put.ChecksumCRC32, put.ChecksumCRC64NVME})
				f.requireEqual("content encoding", output.ContentEncoding, (*string)(nil))
				f.requireEqual("size", *f.headObject("body").ContentLength, int64(size))
				info, err := f.native.Stat(f.ctx, "acme/body")
				f.requireNoError(err)
				f.requireEqual("SHA-256", info.SHA256, sha256.Sum256(body))
			}
		})
	}
}

func TestKeysAreNotNormalized(t *testing.T) {
	f := startFixture(t)
	for _, key := range []string{"a b+c%2F&=?#", "a//b", "/leading", "directory/", "../up", ".", "é/日本語", "http://host/x", "tab\t<>", strings.Repeat("k", 1019)} {
		f.putObject(key, []byte(key))
		f.requireBody(newGetInput(key), []byte(key))
		_, err := f.client.CopyObject(f.ctx, &s3.CopyObjectInput{Bucket: new(bucket), Key: new("copy"), CopySource: new("acme/" + url.QueryEscape(key))})
		f.requireNoError(err)
		f.requireBody(newGetInput("copy"), []byte(key))
		_, err = f.native.Stat(f.ctx, "acme/"+key)
		f.requireNoError(err)
	}
	_, err := f.client.PutObject(f.ctx, newPutInput(strings.Repeat("k", 1020), nil))
	f.requireCode(err, "KeyTooLongError")
}

func TestRanges(t *testing.T) {
	f := startFixture(t)
	for _, size := range []int{100, 5 << 20} {
		body := createRandomBody(size)
		f.putObject("body", body)
		for header, bounds := range map[string][2]int{"bytes=0-0": {0, 1}, "bytes=7-": {7, size}, "bytes=-9": {size - 9, size}, "bytes=3-99999999": {3, size}} {
			input := newGetInput("body")
			input.Range = &header
			f.requireEqual("Content-Range", *f.requireBody(input, body[bounds[0]:bounds[1]]).ContentRange, fmt.Sprintf("bytes %d-%d/%d", bounds[0], bounds[1]-1, size))
		}
		for _, header := range []string{"bytes=9-3", "bytes=x-", "bytes=0-1,5-6", "items=0-1"} {
			input := newGetInput("body")
			input.Range = &header
			f.requireEqual("the absence of Content-Range for "+header, f.requireBody(input, body).ContentRange == nil, true)
		}
		f.requireBody(&s3.GetObjectInput{Bucket: new(bucket), Key: new("body"), PartNumber: new(int32(1))}, body)
		_, err := f.client.GetObject(f.ctx, &s3.GetObjectInput{Bucket: new(bucket), Key: new("body"), Range: new(fmt.Sprintf("bytes=%d-", size))})
		f.requireCode(err, "InvalidRange")
	}
}

func TestAttributesAndCopies(t *testing.T) {
	f := startFixture(t, withTLS)
	input := newPutInput("source", []byte("quarterly budget"))
	input.ContentType, input.CacheControl, input.ContentEncoding = new("text/markdown"), new("max-age=5"), new("br")
	input.Metadata = map[string]string{"Owner": "ada", "empty": ""}
	startTime := time.Now().Truncate(time.Second)
	put, err := f.client.PutObject(f.ctx, input)
	f.requireNoError(err)

	copyInput := &s3.CopyObjectInput{Bucket: new(bucket), Key: new("copy"), CopySource: new("acme/source"), CopySourceIfMatch: put.ETag}
	copied, err := f.client.CopyObject(f.ctx, copyInput)
	f.requireNoError(err)
	f.requireEqual("digests of the copy", []*string{copied.CopyObjectResult.ETag, copied.CopyObjectResult.ChecksumCRC32}, []*string{put.ETag, put.ChecksumCRC32})
	head := f.headObject("copy")
	f.requireEqual("metadata", head.Metadata, map[string]string{"owner": "ada", "empty": ""})
	f.requireEqual("headers", []string{*head.ContentType, *head.CacheControl, *head.ContentEncoding}, []string{"text/markdown", "max-age=5", "br"})
	if head.LastModified.Before(startTime) || head.LastModified.After(time.Now()) {
		t.Fatalf("Last-Modified is %v, expected a time since %v", head.LastModified, startTime)
	}

	copyInput.CopySource = new("acme/copy")
	_, err = f.client.CopyObject(f.ctx, copyInput)
	f.requireCode(err, "InvalidRequest")
	copyInput.MetadataDirective, copyInput.ContentType, copyInput.Metadata = "REPLACE", new("text/csv"), map[string]string{"mtime": "1"}
	_, err = f.client.CopyObject(f.ctx, copyInput)
	f.requireNoError(err)
	head = f.headObject("copy")
	f.requireEqual("replaced attributes", []any{head.Metadata, *head.ContentType, head.CacheControl, head.ETag}, []any{copyInput.Metadata, "text/csv", (*string)(nil), put.ETag})

	copyInput.CopySourceIfMatch = new(`"0"`)
	_, err = f.client.CopyObject(f.ctx, copyInput)
	f.requireCode(err, "PreconditionFailed")
	copyInput.CopySource = new("acme/absent")
	_, err = f.client.CopyObject(f.ctx, copyInput)
	f.requireCode(err, "NoSuchKey")
}

func TestNativeObjectsHaveETagsAndChecksums(t *testing.T) {
	f := startFixture(t)
	staleETag := f.putObject("report", []byte("old"))
	info, err := f.native.Stat(f.ctx, "acme/report")
	f.requireNoError(err)
	info.Metadata["not a header name"], info.Metadata["lines"] = "x", "a\r\nb"
	_, err = f.native.Put(f.ctx, "acme/report", []byte("new"), quire.WithMetadata(info.Metadata))
	f.requireNoError(err)

	output, digest := f.requireBody(newGetInput("report"), []byte("new")), sha256.Sum256([]byte("new"))
	f.requireEqual("ETag", *output.ETag, fmt.Sprintf(`"%x-1"`, digest[:16]))
	f.requireEqual("checksum", *output.ChecksumSHA256, base64.StdEncoding.EncodeToString(digest[:]))
	f.requireEqual("metadata", []any{output.Metadata, *output.MissingMeta}, []any{map[string]string{"lines": "=?UTF-8?b?YQ0KYg==?="}, int32(1)})
	listing, err := f.client.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: new(bucket)})
	f.requireNoError(err)
	f.requireEqual("listed ETag", listing.Contents[0].ETag, output.ETag)
	f.requireEqual("listed time", listing.Contents[0].LastModified.Unix(), output.LastModified.Unix())
	_, err = f.client.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("report"), IfMatch: staleETag})
	f.requireCode(err, "PreconditionFailed")
}

func TestConditionalReads(t *testing.T) {
	f := startFixture(t)
	etag, other := f.putObject("key", []byte("body")), new(`"0"`)
	modified := f.headObject("key").LastModified
	earlier := new(modified.Add(-time.Second))
	for _, test := range []struct {
		input s3.GetObjectInput
		code  string
	}{
		{s3.GetObjectInput{IfMatch: new(*other + ", " + *etag), IfUnmodifiedSince: earlier}, ""},
		{s3.GetObjectInput{IfMatch: other}, "PreconditionFailed"},
		{s3.GetObjectInput{IfNoneMatch: etag}, "NotModified"},
		{s3.GetObjectInput{IfNoneMatch: other, IfModifiedSince: modified}, ""},
		{s3.GetObjectInput{IfModifiedSince: modified}, "NotModified"},
		{s3.GetObjectInput{IfModifiedSince: earlier, IfUnmodifiedSince: modified}, ""},
		{s3.GetObjectInput{IfUnmodifiedSince: earlier, Range: new("bytes=0-1")}, "PreconditionFailed"},
		{s3.GetObjectInput{VersionId: new("null")}, ""},
		{s3.GetObjectInput{VersionId: new("2")}, "NoSuchVersion"},
	} {
		test.input.Bucket, test.input.Key = new(bucket), new("key")
		if test.code == "" {
			f.requireBody(&test.input, []byte("body"))
		} else {
			_, err := f.client.GetObject(f.ctx, &test.input)
			f.requireCode(err, test.code)
		}
	}
}

func TestConditionalWritesLoseNoUpdate(t *testing.T) {
	f := startFixture(t)
	const writerCount, incrementCount = 6, 10
	incrementCounter := func() error {
		input := newPutInput("counter", []byte("1"))
		if current, err := f.client.GetObject(f.ctx, newGetInput("counter")); getErrorCode(err) == "NoSuchKey" {
			input.IfNoneMatch = new("*")
		} else if err != nil {
			return err
		} else {
			text, _ := io.ReadAll(current.Body)
			count, _ := strconv.Atoi(string(text))
			input.Body, input.IfMatch = strings.NewReader(strconv.Itoa(count+1)), current.ETag
		}
		_, err := f.client.PutObject(f.ctx, input)
		return err
	}
	var writers errgroup.Group
	for range writerCount {
		writers.Go(func() error {
			for doneCount := 0; doneCount < incrementCount; {
				if err := incrementCounter(); err == nil {
					doneCount++
				} else if getErrorCode(err) != "PreconditionFailed" {
					return err
				}
			}
			return nil
		})
	}
	f.requireNoError(writers.Wait())
	f.requireBody(newGetInput("counter"), []byte(strconv.Itoa(writerCount*incrementCount)))

	input := newPutInput("absent", nil)
	input.IfMatch = new("*")
	_, err := f.client.PutObject(f.ctx, input)
	f.requireCode(err, "NoSuchKey")
	input = newPutInput("counter", createRandomBody(6<<20))
	input.IfNoneMatch = new("*")
	_, err = f.client.PutObject(f.ctx, input)
	f.requireCode(err, "PreconditionFailed")
}

func TestConcurrentPutsOfOneKeyAllSucceed(t *testing.T) {
	f := startFixture(t)
	var writers errgroup.Group
	writers.SetLimit(64)
	for index := range 256 {
		// "a" is also the key whose existence proves that of the bucket to the other puts.
		key := []string{"a", "b" + strconv.Itoa(index)}[index%2]
		writers.Go(func() error { return discardResult(f.client.PutObject(f.ctx, newPutInput(key, []byte("body")))) })
	}
	f.requireNoError(writers.Wait())
	f.requireEqual("key count", len(f.listNativeKeys("acme/")), 129)
}

func TestBatchDeleteIsOneTransaction(t *testing.T) {
	f := startFixture(t)
	etag := f.putObject("a", nil)
	f.putNativeObjects("acme/b", "acme/c")
	before, err := f.native.List(f.ctx, "")
	f.requireNoError(err)
	output, err := f.client.DeleteObjects(f.ctx, &s3.DeleteObjectsInput{Bucket: new(bucket), Delete: &types.Delete{Objects: []types.ObjectIdentifier{
		{Key: new("a"), ETag: etag}, {Key: new("b"), VersionId: new("null")}, {Key: new("c"), ETag: etag}, {Key: new("absent")},
	}}})
	f.requireNoError(err)
	f.requireEqual("result", []any{len(output.Deleted), *output.Errors[0].Key, *output.Errors[0].Code}, []any{3, "c", "PreconditionFailed"})
	f.requireNativeKeys("acme/c")
	after, err := f.native.List(f.ctx, "")
	f.requireNoError(err)
	f.requireEqual("version", after.Version, before.Version+1)
}

func TestTransfersShareTheMinimumBuffers(t *testing.T) {
	// The timeout must end only a wait for leaked buffers, however slow the machine is.
	f := startFixture(t, func(f *fixture) {
		f.config.BufferBytes, f.config.BufferTimeout = s3gateway.MinBufferBytes, 3*time.Minute
	})
	body := createRandomBody(11 << 20)
	var transfers errgroup.Group
	for index := range 5 {
		transfers.Go(func() error {
			key := strconv.Itoa(index)
			if _, err := f.client.PutObject(f.ctx, newPutInput(key, body)); err != nil {
				return err
			}
			output, err := f.client.GetObject(f.ctx, newGetInput(key))
			if err != nil {
				return err
			}
			// An abandoned download must release its buffers.
			return output.Body.Close()
		})
	}
	f.requireNoError(transfers.Wait())
	f.completeUpload(f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("needs-all-buffers")}, []byte("part")))
}

func TestUnimplementedOperationsChangeNothing(t *testing.T) {
	f := startFixture(t)
	f.putObject("key", []byte("body"))
	_, err := f.client.DeleteObjectTagging(f.ctx, &s3.DeleteObjectTaggingInput{Bucket: new(bucket), Key: new("key")})
	f.requireCode(err, "NotImplemented")
	_, err = f.client.PutObjectAcl(f.ctx, &s3.PutObjectAclInput{Bucket: new(bucket), Key: new("key"), ACL: "private"})
	f.requireCode(err, "NotImplemented")
	_, err = f.client.GetBucketPolicy(f.ctx, &s3.GetBucketPolicyInput{Bucket: new(bucket)})
	f.requireCode(err, "NotImplemented")
	for _, input := range []s3.PutObjectInput{{ACL: "public-read"}, {ServerSideEncryption: "AES256"}, {Tagging: new("a=b")}, {ObjectLockLegalHoldStatus: "ON"}} {
		input.Bucket, input.Key = new(bucket), new("key")
		_, err = f.client.PutObject(f.ctx, &input)
		f.requireCode(err, "NotImplemented")
	}
	f.requireBody(newGetInput("key"), []byte("body"))
}
