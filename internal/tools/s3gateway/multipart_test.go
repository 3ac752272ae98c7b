package s3gateway_test

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const minPartBytes = 5 << 20

// uploadParts creates an upload with the part numbers 1, 3, 5 and so on, and returns its completion.
func (f *fixture) uploadParts(input *s3.CreateMultipartUploadInput, bodies ...[]byte) *s3.CompleteMultipartUploadInput {
	f.Helper()
	input.Bucket = new(bucket)
	created, err := f.client.CreateMultipartUpload(f.ctx, input)
	f.requireNoError(err)
	parts := make([]types.CompletedPart, len(bodies))
	for index, body := range slices.Backward(bodies) {
		partNumber := new(int32(2*index + 1))
		part, err := f.client.UploadPart(f.ctx, &s3.UploadPartInput{
			Bucket: input.Bucket, Key: input.Key, UploadId: created.UploadId, PartNumber: partNumber, Body: bytes.NewReader(body), ChecksumAlgorithm: input.ChecksumAlgorithm,
		})
		f.requireNoError(err)
		parts[index] = types.CompletedPart{PartNumber: partNumber, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32, ChecksumSHA256: part.ChecksumSHA256}
	}
	return &s3.CompleteMultipartUploadInput{Bucket: input.Bucket, Key: input.Key, UploadId: created.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}}
}

func (f *fixture) completeUpload(input *s3.CompleteMultipartUploadInput) *s3.CompleteMultipartUploadOutput {
	f.Helper()
	output, err := f.client.CompleteMultipartUpload(f.ctx, input)
	f.requireNoError(err)
	return output
}

func TestUploadSurvivesAGatewayRestart(t *testing.T) {
	f := startFixture(t, withTLS)
	first, last := createRandomBody(minPartBytes+1), []byte("last")
	input := &s3.CreateMultipartUploadInput{Key: new("video"), ContentType: new("video/mp4"), Metadata: map[string]string{"owner": "ada"}, ChecksumAlgorithm: "SHA256"}
	completion := f.uploadParts(input, first, last)
	f.stopGateway()
	f.startGateway()

	var listed []types.CompletedPart
	for pages := s3.NewListPartsPaginator(f.client, &s3.ListPartsInput{Bucket: new(bucket), Key: input.Key, UploadId: completion.UploadId, MaxParts: new(int32(1))}); pages.HasMorePages(); {
		page, err := pages.NextPage(f.ctx)
		f.requireNoError(err)
		listed = append(listed, types.CompletedPart{PartNumber: page.Parts[0].PartNumber, ETag: page.Parts[0].ETag, ChecksumSHA256: page.Parts[0].ChecksumSHA256})
	}
	f.requireEqual("parts", listed, completion.MultipartUpload.Parts)
	output := f.completeUpload(completion)
	firstMD5, lastMD5, firstSHA256, lastSHA256 := md5.Sum(first), md5.Sum(last), sha256.Sum256(first), sha256.Sum256(last)
	composite := sha256.Sum256(slices.Concat(firstSHA256[:], lastSHA256[:]))
	f.requireEqual("ETag", *output.ETag, fmt.Sprintf(`"%x-2"`, md5.Sum(slices.Concat(firstMD5[:], lastMD5[:]))))
	f.requireEqual("checksum", *output.ChecksumSHA256, base64.StdEncoding.EncodeToString(composite[:])+"-2")
	f.requireEqual("ETag of a resend", f.completeUpload(completion).ETag, output.ETag)

	object := f.requireBody(newGetInput("video"), slices.Concat(first, last))
	f.requireEqual("attributes", []any{object.ETag, object.ContentType, object.Metadata}, []any{output.ETag, input.ContentType, input.Metadata})
	info, err := f.native.Stat(f.ctx, "acme/video")
	f.requireNoError(err)
	f.requireEqual("SHA-256", info.SHA256, sha256.Sum256(slices.Concat(first, last)))
	f.requireNativeKeys("acme/video")
	f.requireReceiptCount(1)
}

func TestSlowPartCopiesAndCompletions(t *testing.T) {
	f := startFixture(t, func(f *fixture) { f.config.HeartbeatInterval = 50 * time.Microsecond })
	body := createRandomBody(minPartBytes + 1000)
	f.putObject("source", body)
	completion := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("copy"), ChecksumAlgorithm: "CRC64NVME"})
	parts := &completion.MultipartUpload.Parts
	for index, byteRange := range []string{fmt.Sprintf("bytes=0-%d", minPartBytes-1), fmt.Sprintf("bytes=%d-%d", minPartBytes, len(body)-1)} {
		input := &s3.UploadPartCopyInput{
			Bucket: new(bucket), Key: completion.Key, UploadId: completion.UploadId, PartNumber: new(int32(index + 1)), CopySource: new("acme/source"), CopySourceRange: &byteRange,
		}
		copied, err := f.client.UploadPartCopy(f.ctx, input)
		f.requireNoError(err)
		*parts = append(*parts, types.CompletedPart{PartNumber: input.PartNumber, ETag: copied.CopyPartResult.ETag, ChecksumCRC64NVME: copied.CopyPartResult.ChecksumCRC64NVME})
	}
	completion.ChecksumCRC64NVME = new("AAAAAAAAAAA=")
	_, err := f.client.CompleteMultipartUpload(f.ctx, completion)
	f.requireCode(err, "BadDigest")
	completion.ChecksumCRC64NVME = nil
	f.requireEqual("checksum type", f.completeUpload(completion).ChecksumType, types.ChecksumTypeFullObject)
	if f.requireBody(newGetInput("copy"), body).ChecksumCRC64NVME == nil {
		t.Fatal("the object has no CRC64NVME for the SDK to verify")
	}
}

func TestRefusedCompletionsKeepTheUpload(t *testing.T) {
	f := startFixture(t)
	f.putObject("key", []byte("old"))
	completion := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key")}, []byte("first"), []byte("second"))
	first, second := completion.MultipartUpload.Parts[0], completion.MultipartUpload.Parts[1]
	for _, test := range []struct {
		code  string
		parts []types.CompletedPart
	}{
		{"EntityTooSmall", []types.CompletedPart{first, second}},
		{"InvalidPartOrder", []types.CompletedPart{second, first}},
		{"InvalidPart", []types.CompletedPart{{PartNumber: new(int32(2)), ETag: first.ETag}}},
		{"InvalidPart", []types.CompletedPart{{PartNumber: first.PartNumber, ETag: second.ETag}}},
		{"InvalidPart", []types.CompletedPart{{PartNumber: first.PartNumber, ETag: first.ETag, ChecksumCRC32: second.ChecksumCRC32}}},
		{"MalformedXML", nil},
		{"PreconditionFailed", []types.CompletedPart{second}},
	} {
		completion.MultipartUpload.Parts, completion.IfNoneMatch = test.parts, new("*")
		_, err := f.client.CompleteMultipartUpload(f.ctx, completion)
		f.requireCode(err, test.code)
	}
	f.requireBody(newGetInput("key"), []byte("old"))
	f.requireReceiptCount(0)
	completion.IfNoneMatch = nil
	f.completeUpload(completion)
	f.requireBody(newGetInput("key"), []byte("second"))
	f.requireNativeKeys("acme/key")
	f.requireReceiptCount(1)
}

func TestUploadsAreListedAndAborted(t *testing.T) {
	f := startFixture(t)
	var completions []*s3.CompleteMultipartUploadInput
	for _, key := range []string{"z", "b/2", "a", "b/1", "a"} {
		completions = append(completions, f.uploadParts(&s3.CreateMultipartUploadInput{Key: &key}, []byte("part")))
	}
	var items []string
	for pages := s3.NewListMultipartUploadsPaginator(f.client, &s3.ListMultipartUploadsInput{Bucket: new(bucket), Delimiter: new("/"), MaxUploads: new(int32(1))}); pages.HasMorePages(); {
		page, err := pages.NextPage(f.ctx)
		f.requireNoError(err)
		for _, upload := range page.Uploads {
			items = append(items, *upload.UploadId)
		}
		for _, prefix := range page.CommonPrefixes {
			items = append(items, *prefix.Prefix)
		}
	}
	f.requireEqual("uploads", items, []string{*completions[2].UploadId, *completions[4].UploadId, "b/", *completions[0].UploadId})

	_, err := f.client.AbortMultipartUpload(f.ctx, &s3.AbortMultipartUploadInput{Bucket: new(bucket), Key: new("other"), UploadId: completions[0].UploadId})
	f.requireCode(err, "NoSuchUpload")
	for _, completion := range completions {
		_, err := f.client.AbortMultipartUpload(f.ctx, &s3.AbortMultipartUploadInput{Bucket: new(bucket), Key: completion.Key, UploadId: completion.UploadId})
		f.requireNoError(err)
		_, err = f.client.UploadPart(f.ctx, &s3.UploadPartInput{Bucket: new(bucket), Key: completion.Key, UploadId: completion.UploadId, PartNumber: new(int32(1))})
		f.requireCode(err, "NoSuchUpload")
		_, err = f.client.CompleteMultipartUpload(f.ctx, completion)
		f.requireCode(err, "NoSuchUpload")
	}
	f.requireNativeKeys("acme/")
	f.requireReceiptCount(0)
}

func TestObjectsAreVisibleNativelyAndUploadsAreNot(t *testing.T) {
	f := startFixture(t)
	text := []byte(strings.Repeat("annual budget ", 10))
	f.putObject("put.txt", text)
	f.completeUpload(f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("completed.txt")}, text))
	before, err := f.native.List(f.ctx, "")
	f.requireNoError(err)
	f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("pending.txt"), ContentType: new("text/plain")}, text)
	listing, err := f.native.List(f.ctx, "")
	f.requireNoError(err)
	f.requireEqual("top-level prefixes", listing.Prefixes, []string{"acme/"})
	f.requireEqual("native keys", f.listNativeKeys(""), []string{"acme/completed.txt", "acme/put.txt"})
	for _, query := range []quire.Query{quire.MatchText("budget"), quire.MatchPath("**"), quire.MatchPrefix("")} {
		result, err := f.native.Search(f.ctx, query, quire.WithMinVersion(listing.Version), quire.WithMaxWait(time.Minute))
		f.requireNoError(err)
		var keys []string
		for _, hit := range result.Hits {
			keys = append(keys, hit.Key)
		}
		slices.Sort(keys)
		f.requireEqual("the set of hits", keys, []string{"acme/completed.txt", "acme/put.txt"})
	}
	f.putObject("last", nil)
	for event, err := range f.native.Watch(f.ctx, "", quire.AfterVersion(before.Version)) {
		f.requireNoError(err)
		f.requireEqual("the first watched key", event.Changes[0].Key, "acme/last")
		break
	}
}

func TestDeleteBucketAbortsItsUploads(t *testing.T) {
	f := startFixture(t)
	f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key")}, []byte("part"))
	_, err := f.client.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: new(bucket)})
	f.requireNoError(err)
	f.requireNativeKeys()
}

func TestUploadOfRelease010IsListedAndCompleted(t *testing.T) {
	f := startFixture(t)
	completion := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key")}, []byte("part"))
	hiddenID, id := *completion.UploadId, strings.TrimSuffix(*completion.UploadId, "-h")
	_, err := f.native.Transact(f.ctx, func(tx *quire.Tx) error {
		tx.Move(keyspace.HiddenPrefix+"acme/.quire-s3/uploads/"+hiddenID, "acme/.quire-s3/uploads/"+id)
		tx.Move(keyspace.HiddenPrefix+"acme/.quire-s3/parts/"+hiddenID+"/00001", "acme/.quire-s3/parts/"+id+"/00001")
		return nil
	})
	f.requireNoError(err)
	uploads, err := f.client.ListMultipartUploads(f.ctx, &s3.ListMultipartUploadsInput{Bucket: new(bucket)})
	f.requireNoError(err)
	f.requireEqual("upload count", len(uploads.Uploads), 1)
	page, err := f.client.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: new(bucket)})
	f.requireNoError(err)
	f.requireEqual("object count", len(page.Contents), 0)
	completion.UploadId = uploads.Uploads[0].UploadId
	f.completeUpload(completion)
	f.requireBody(newGetInput("key"), []byte("part"))
	f.requireNativeKeys("acme/key")
	f.requireReceiptCount(1)
}

func TestResentCompletionGetsItsResultAfterTheObjectHasMoved(t *testing.T) {
	f := startFixture(t)
	completion := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key"), ChecksumAlgorithm: "CRC32"}, []byte("part"))
	first := f.completeUpload(completion)
	f.requireNoError(discardResult(f.native.Move(f.ctx, "acme/key", "acme/moved")))
	second := f.completeUpload(completion)
	f.requireEqual("the digests of the resend", []*string{second.ETag, second.ChecksumCRC32}, []*string{first.ETag, first.ChecksumCRC32})
	f.requireNativeKeys("acme/moved")
	completion.Key = new("moved")
	f.requireCode(completeKey(f.ctx, f.client, completion), "NoSuchUpload")
}

func TestCompletionOfRelease020IsResent(t *testing.T) {
	f := startFixture(t)
	completion := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key")}, []byte("part"))
	etag := f.completeUpload(completion).ETag
	info, err := f.native.Stat(f.ctx, "acme/key")
	f.requireNoError(err)
	info.Metadata["s3:upload-id"] = *completion.UploadId
	f.requireNoError(discardResult(f.native.Put(f.ctx, info.Key, []byte("part"), quire.WithMetadata(info.Metadata))))
	f.requireNoError(discardResult(f.native.DeletePrefix(f.ctx, keyspace.HiddenPrefix)))
	f.requireEqual("the ETag of the resend", f.completeUpload(completion).ETag, etag)
	completion.MultipartUpload.Parts[0].ETag = new(strings.Repeat("0", 32))
	f.requireCode(completeKey(f.ctx, f.client, completion), "NoSuchUpload")
}

func TestRequestsThatOverlapACompletionSeeOneState(t *testing.T) {
	f := startFixture(t)
	for index := range 30 {
		completion := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new(fmt.Sprint(index))}, []byte("part"))
		completion.IfNoneMatch = new("*")
		var requests errgroup.Group
		for offset := range 8 {
			requests.Go(func() error {
				time.Sleep(time.Duration(offset*index) * 100 * time.Microsecond)
				return completeKey(f.ctx, f.client, completion)
			})
		}
		for {
			listing, err := f.client.ListParts(f.ctx, &s3.ListPartsInput{Bucket: completion.Bucket, Key: completion.Key, UploadId: completion.UploadId})
			if err != nil {
				f.requireCode(err, "NoSuchUpload")
				break
			}
			f.requireEqual("the part count", len(listing.Parts), 1)
		}
		f.requireNoError(requests.Wait())
	}
}

func TestCompletionFailsIfAPartIsReplacedDuringIt(t *testing.T) {
	f := startFixture(t, withCommitDelays)
	completion, stalledClient := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key")}, []byte("old")), f.client
	f.startGateway()
	delay, result := f.commits.DelayNextCommit(f.ctx), make(chan error, 1)
	go func() { result <- completeKey(f.ctx, stalledClient, completion) }()
	delay.WaitForCommit()
	f.requireNoError(newPartWrite("new")(f.ctx, f.client, completion))
	delay.ReleaseCommit()
	f.requireCode(<-result, "InvalidPart")
	f.requireCode(discardResult(f.copyObject("%FEhidden/acme/.quire-s3/parts/"+*completion.UploadId+"/00001", "copy")), "InvalidBucketName")
}
