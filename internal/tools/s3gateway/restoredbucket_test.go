package s3gateway_test

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/tools/backup"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

func TestPrefixRestoreRecreatesABucketWithItsSettings(t *testing.T) {
	f, bucket := startFixture(t), new("acme")
	f.putObject("report", []byte("saved"))
	f.requireNoError(f.putVersioning(f.client, types.BucketVersioningStatusEnabled))
	rules := &types.CORSConfiguration{CORSRules: []types.CORSRule{{AllowedOrigins: []string{"*"}, AllowedMethods: []string{"GET"}}}}
	f.requireNoError(discardResult(f.client.PutBucketCors(f.ctx, &s3.PutBucketCorsInput{Bucket: bucket, CORSConfiguration: rules})))
	var warnings string
	options := backup.Options{FS: vfs.NewMem(), Directory: "/backup", Warn: func(message string) { warnings += message }, Progress: &progress.Counters{}}
	f.requireNoError(discardResult(backup.Create(f.ctx, f.native, options)))
	f.requireNoError(discardResult(f.deleteVersion("report", new("null"))))
	f.requireNoError(discardResult(f.client.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: bucket})))

	options.Prefix = "acme/"
	f.requireNoError(discardResult(backup.Restore(f.ctx, f.native, options)))
	f.requireNoError(discardResult(f.client.GetBucketCors(f.ctx, &s3.GetBucketCorsInput{Bucket: bucket})))
	restoredID := f.headObject("report").VersionId
	f.putVersion("report", "later")
	f.requireBody(newVersionInput("report", *restoredID), []byte("saved"))

	f.requireNoError(f.putVersioning(f.client, types.BucketVersioningStatusSuspended))
	latest, err := f.native.Put(f.ctx, "other", nil)
	f.requireNoError(err)
	options.CanOverwrite, options.RepeatAfter = true, latest.Version
	f.requireNoError(discardResult(backup.Restore(f.ctx, f.native, options)))
	versioning, err := f.client.GetBucketVersioning(f.ctx, &s3.GetBucketVersioningInput{Bucket: bucket})
	f.requireNoError(err)
	f.requireEqual("the status of the existing bucket", versioning.Status, types.BucketVersioningStatusSuspended)

	options.Into = "copy/"
	f.requireNoError(discardResult(backup.Restore(f.ctx, f.native, options)))
	f.requireEqual("whether a warning names the versioning", strings.Contains(warnings, "versioning"), true)
}
