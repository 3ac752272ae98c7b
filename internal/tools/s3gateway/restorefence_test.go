package s3gateway_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func TestUnfinishedRestoreIsServiceUnavailable(t *testing.T) {
	f := startFixture(t)
	f.putObject("restored", []byte("body"))
	f.requireNoError(discardResult(f.native.BeginRestoreFence(f.ctx, "", "backup")))
	f.requireCode(discardResult(f.client.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: newGetInput("").Bucket})), "ServiceUnavailable")
	f.requireCode(discardResult(f.client.GetObject(f.ctx, newGetInput("absent"))), "ServiceUnavailable")
	f.requireNoError(discardResult(f.native.EndRestoreFence(f.ctx, "", "backup")))
	f.requireBody(newGetInput("restored"), []byte("body"))
}

func TestRestoreOfAFolderLeavesTheRestOfItsBucketAvailable(t *testing.T) {
	f := startFixture(t)
	f.putNativeObjects("acme/inbox/a", "acme/restored/a", "native/inbox/a", "native/a/restored", "whole/a")
	for _, prefix := range []string{"acme/restored/", "native/a/", "whole/"} {
		f.requireNoError(discardResult(f.native.BeginRestoreFence(f.ctx, prefix, "backup")))
	}
	for _, name := range []string{"acme", "native"} {
		f.requireNoError(discardResult(f.client.HeadBucket(f.ctx, &s3.HeadBucketInput{Bucket: &name})))
		f.requireNoError(discardResult(f.client.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: &name, Key: new("inbox/a")})))
		f.requireCode(discardResult(f.client.GetObject(f.ctx, &s3.GetObjectInput{Bucket: &name, Key: new("inbox/a")})), "NoSuchKey")
		f.requireNoError(discardResult(f.client.PutObject(f.ctx, &s3.PutObjectInput{Bucket: &name, Key: new("inbox/b")})))
	}
	f.requireCode(discardResult(f.deleteVersion("restored/a", nil)), "ServiceUnavailable")
	f.requireCode(discardResult(f.client.GetBucketVersioning(f.ctx, &s3.GetBucketVersioningInput{Bucket: new("whole")})), "ServiceUnavailable")
}

func TestVersionThatARestoreReplacedIsReadableBeforeTheFinalization(t *testing.T) {
	f := startFixture(t, withBaseClusterVersion)
	f.requireNoError(f.putVersioning(f.client, "Enabled"))
	replacedID := f.putVersion("folder/a", "replaced")
	f.requireNoError(discardResult(f.native.BeginRestoreFence(f.ctx, "acme/folder/", "backup")))
	f.native.IgnoreRestoreFences()
	for _, key := range []string{"acme/folder/first", "acme/folder/a"} {
		f.requireNoError(discardResult(f.native.Put(f.ctx, key, []byte("restored"))))
	}
	f.requireNoError(discardResult(f.native.EndRestoreFence(f.ctx, "acme/folder/", "")))
	f.requireBody(newVersionInput("folder/a", replacedID), []byte("replaced"))
}
