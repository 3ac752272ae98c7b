package s3gateway_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func (f *fixture) requireDeletedVersion(key, id string) {
	f.Helper()
	_, err := f.deleteVersion(key, &id)
	f.requireNoError(err)
}

// undeleteObject adds a delete marker to key and removes it, which promotes the current version.
func (f *fixture) undeleteObject(key string) {
	f.Helper()
	marker, err := f.deleteVersion(key, nil)
	f.requireNoError(err)
	f.requireDeletedVersion(key, *marker.VersionId)
}

func (f *fixture) putNativeVersion(key, body string, options ...quire.PutOption) (number string) {
	f.Helper()
	result, err := f.native.Put(f.ctx, bucket+"/"+key, []byte(body), options...)
	f.requireNoError(err)
	return fmt.Sprint(result.Version)
}

func (f *fixture) purgeBucket() {
	f.Helper()
	_, err := f.native.Purge(f.ctx, bucket+"/")
	f.requireNoError(err)
}

func TestNumberedVersionNeverBecomesNull(t *testing.T) {
	f := startFixture(t)
	f.requireNoError(f.putVersioning(f.client, "Suspended"))
	promotedID, buriedID := f.putNativeVersion("promoted", "1"), f.putNativeVersion("buried", "1")
	f.putNativeVersion("promoted", "22")
	f.putNativeVersion("buried", "22")
	f.requireNoError(f.putVersioning(f.client, "Enabled"))
	f.putVersion("buried", "333")
	f.requireNoError(f.putVersioning(f.client, "Suspended"))
	f.requireDeletedVersion("promoted", "null")
	f.requireDeletedVersion("buried", "null")
	f.putVersion("buried", "4444")
	f.requireBody(newVersionInput("buried", buriedID), []byte("1"))
	f.purgeBucket()
	f.requireEqual("the id after the purge", *f.headObject("promoted").VersionId, promotedID)
	f.putVersion("promoted", "4444")
	f.requireBody(newVersionInput("promoted", promotedID), []byte("1"))
}

func TestInheritedPromotionNamesNoVersion(t *testing.T) {
	f := startFixture(t)
	f.requireNoError(f.putVersioning(f.client, "Enabled"))
	expectedIDs := map[string]string{}
	for _, key := range []string{"moved", "rewritten"} {
		f.putVersion(key, "1")
		f.undeleteObject(key)
	}
	for _, names := range [][2]string{{"acme/moved", "acme/draft"}, {"acme/draft", "acme/moved"}} {
		result, err := f.native.Move(f.ctx, names[0], names[1])
		f.requireNoError(err)
		expectedIDs["moved"] = fmt.Sprint(result.Version)
	}
	info, err := f.native.Stat(f.ctx, "acme/rewritten")
	f.requireNoError(err)
	expectedIDs["rewritten"] = f.putNativeVersion("rewritten", "22", quire.WithMetadata(info.Metadata))
	f.purgeBucket()
	for key, id := range expectedIDs {
		f.requireEqual("the id of "+key, *f.headObject(key).VersionId, id)
	}
}

func TestVersionWithFullMetadataKeepsItsIDAfterAnUndelete(t *testing.T) {
	f := startFixture(t)
	f.requireNoError(f.putVersioning(f.client, "Enabled"))
	id := f.putNativeVersion("key", "1", quire.WithMetadata(map[string]string{"n": strings.Repeat("x", quire.MaxMetadataBytes-1)}))
	f.undeleteObject("key")
	f.requireEqual("the versions", f.listVersions("", "", 10).objects, []string{formatVersion("key", id, true, 1)})
}

func TestListingContinuesAfterADeletedNullVersion(t *testing.T) {
	f := startFixture(t)
	f.putVersion("a", "1")
	f.requireNoError(f.putVersioning(f.client, "Enabled"))
	f.putVersion("a", "22")
	lastID := f.putVersion("b", "1")
	input := &s3.ListObjectVersionsInput{Bucket: new(bucket), MaxKeys: new(int32(2))}
	first, err := f.client.ListObjectVersions(f.ctx, input)
	f.requireNoError(err)
	requireNextPage := func(marker *string) {
		f.Helper()
		input.KeyMarker, input.VersionIdMarker = first.NextKeyMarker, marker
		page, err := f.client.ListObjectVersions(f.ctx, input)
		f.requireNoError(err)
		f.requireEqual("the first version after the marker "+*marker, *page.Versions[0].VersionId, lastID)
	}
	f.requireDeletedVersion("a", "null")
	requireNextPage(first.NextVersionIdMarker)
	requireNextPage(first.Versions[1].VersionId)
	f.requireNoError(f.putVersioning(f.client, "Suspended"))
	f.putVersion("a", "333")
	requireNextPage(first.NextVersionIdMarker)
}

func TestCompletionThatIsResentAfterARestartStatesItsVersion(t *testing.T) {
	f := startFixture(t)
	f.requireNoError(f.putVersioning(f.client, "Enabled"))
	input := f.uploadParts(&s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: new("key")}, []byte("part"))
	id := *f.completeUpload(input).VersionId
	f.putVersion("key", "later")
	f.stopGateway()
	f.startGateway()
	for isStamped := false; !isStamped; time.Sleep(time.Millisecond) {
		for item, err := range f.native.Scan(f.ctx, keyspace.HiddenPrefix+bucket+"/", quire.Recursive()) {
			f.requireNoError(err)
			isStamped = isStamped || strings.Contains(item.Key, keyspace.S3ReceiptsDirectory) && item.Metadata["s3:upload:log-time-ms"] != ""
		}
	}
	f.requireEqual("the id of the resend", aws.ToString(f.completeUpload(input).VersionId), id)
}

func TestSuspensionAboveTheLimitIsRefused(t *testing.T) {
	f := startFixture(t)
	f.requireNoError(f.putVersioning(f.client, "Suspended"))
	f.putVersion("key", "1")
	for range 31 {
		f.requireNoError(f.putVersioning(f.client, "Enabled"))
		f.requireNoError(f.putVersioning(f.client, "Suspended"))
	}
	f.requireNoError(f.putVersioning(f.client, "Suspended"))
	f.requireNoError(f.putVersioning(f.client, "Enabled"))
	f.requireCode(f.putVersioning(f.client, "Suspended"), "InvalidBucketState")
	f.requireEqual("the id of the object from the first suspension", *f.headObject("key").VersionId, "null")
	id := f.putVersion("key", "22")
	f.requireEqual("the versions", f.listVersions("", "", 10).objects, []string{formatVersion("key", id, true, 2), formatVersion("key", "null", false, 1)})
}

func TestCopyStatesTheVersionOfItsCurrentSource(t *testing.T) {
	f := startFixture(t)
	upload, err := f.client.CreateMultipartUpload(f.ctx, &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: new("parts")})
	f.requireNoError(err)
	requireSourceID := func(expectedID string) {
		f.Helper()
		copied, err := f.client.CopyObject(f.ctx, &s3.CopyObjectInput{Bucket: new(bucket), Key: new("copy"), CopySource: new("acme/source")})
		f.requireNoError(err)
		part, err := f.client.UploadPartCopy(f.ctx, &s3.UploadPartCopyInput{
			Bucket: new(bucket), Key: new("parts"), CopySource: new("acme/source"), UploadId: upload.UploadId, PartNumber: new(int32(1)),
		})
		f.requireNoError(err)
		f.requireEqual("the source ids", []string{aws.ToString(copied.CopySourceVersionId), aws.ToString(part.CopySourceVersionId)}, []string{expectedID, expectedID})
	}
	f.putVersion("source", "1")
	requireSourceID("")
	f.requireNoError(f.putVersioning(f.client, "Enabled"))
	f.putVersion("other", "1")
	id := f.putVersion("source", "22")
	requireSourceID(id)
	f.undeleteObject("source")
	requireSourceID(id)
}
