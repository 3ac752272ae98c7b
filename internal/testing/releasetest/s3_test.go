package releasetest

import (
	"bytes"
	"io"
	"slices"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/palisade-docs/quire"
)

var (
	bucketName, emptyBucketName = new("media"), new("empty")
	firstPart, lastPart         = generateBody(1, 5<<20), generateBody(2, 1000)
)

// s3Contents is what an earlier gateway acknowledged.
type s3Contents struct {
	etags      map[string]string
	unfinished *s3.CompleteMultipartUploadInput
}

func startGateway(c *cluster, token quire.Token) (client *s3.Client, stopGateway func()) {
	gateway := c.startProgram("s3", "quire-s3", "--listen", c.s3Address)
	stopGateway = func() { _, _ = gateway.Process.Kill(), gateway.Wait() }
	c.t.Cleanup(stopGateway)
	client = s3.New(s3.Options{
		BaseEndpoint: new("http://" + c.s3Address), UsePathStyle: true, Region: "us-east-1",
		Credentials: credentials.NewStaticCredentialsProvider(token.AccessKeyID, token.Secret, ""),
	})
	waitUntilNoError(c.t, func() error {
		_, err := client.ListBuckets(c.t.Context(), nil, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
		return err
	})
	return client, stopGateway
}

func uploadNextPart(c *cluster, client *s3.Client, upload s3.CompleteMultipartUploadInput, body []byte) *s3.CompleteMultipartUploadInput {
	partNumber := int32(len(upload.MultipartUpload.Parts) + 1)
	part, err := client.UploadPart(c.t.Context(), &s3.UploadPartInput{Bucket: bucketName, Key: upload.Key, UploadId: upload.UploadId, PartNumber: &partNumber, Body: bytes.NewReader(body)})
	requireNoError(c.t, err)
	upload.MultipartUpload = &types.CompletedMultipartUpload{Parts: append(slices.Clip(upload.MultipartUpload.Parts), types.CompletedPart{PartNumber: &partNumber, ETag: part.ETag})}
	return &upload
}

func writeS3Contents(c *cluster, token quire.Token) (contents s3Contents) {
	t := c.t
	client, stopGateway := startGateway(c, token)
	defer stopGateway()
	for _, name := range []*string{bucketName, emptyBucketName} {
		_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: name})
		requireNoError(t, err)
	}
	beginUpload := func(key string) *s3.CompleteMultipartUploadInput {
		created, err := client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: bucketName, Key: &key, Metadata: map[string]string{"owner": "kim"}})
		requireNoError(t, err)
		return uploadNextPart(c, client, s3.CompleteMultipartUploadInput{Bucket: bucketName, Key: &key, UploadId: created.UploadId, MultipartUpload: &types.CompletedMultipartUpload{}}, firstPart)
	}
	single, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucketName, Key: new("single"), Body: bytes.NewReader(slices.Concat(firstPart, lastPart)), Metadata: map[string]string{"owner": "kim"}})
	requireNoError(t, err)
	completed, err := client.CompleteMultipartUpload(t.Context(), uploadNextPart(c, client, *beginUpload("completed"), lastPart))
	requireNoError(t, err)
	return s3Contents{etags: map[string]string{"single": *single.ETag, "completed": *completed.ETag}, unfinished: beginUpload("unfinished")}
}

// checkS3Contents also completes contents.unfinished, unless that is nil.
func checkS3Contents(c *cluster, token quire.Token, contents s3Contents) {
	t := c.t
	client, stopGateway := startGateway(c, token)
	defer stopGateway()
	checkObject := func(key, expectedETag string) {
		stored, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucketName, Key: &key})
		requireNoError(t, err)
		defer stored.Body.Close()
		body, err := io.ReadAll(stored.Body)
		if err != nil || !bytes.Equal(body, slices.Concat(firstPart, lastPart)) || *stored.ETag != expectedETag || stored.Metadata["owner"] != "kim" {
			t.Errorf("S3 key %q has %d bytes, metadata %v and ETag %s with error %v, expected ETag %s", key, len(body), stored.Metadata, *stored.ETag, err, expectedETag)
		}
	}
	_, err := client.HeadBucket(t.Context(), &s3.HeadBucketInput{Bucket: emptyBucketName})
	requireNoError(t, err)
	for key, etag := range contents.etags {
		checkObject(key, etag)
	}
	if contents.unfinished == nil {
		return
	}
	listing, err := client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: bucketName})
	if err != nil || len(listing.Uploads) != 1 || *listing.Uploads[0].UploadId != *contents.unfinished.UploadId {
		t.Fatalf("the multipart uploads are %+v with error %v, expected only %s", listing, err, *contents.unfinished.UploadId)
	}
	_, err = client.CompleteMultipartUpload(t.Context(), uploadNextPart(c, client, *contents.unfinished, lastPart))
	requireNoError(t, err)
	checkObject("unfinished", contents.etags["completed"])
}
