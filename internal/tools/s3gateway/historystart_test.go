package s3gateway_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/tools/backup"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

func TestRestoreKeepsLastModifiedAndMatchesNoDroppedDate(t *testing.T) {
	f := startFixture(t)
	older := quire.ObjectInfo{SHA256: sha256.Sum256([]byte("older")), ChangeTime: time.Unix(1_000_000_000, 0)}
	for _, key := range []string{"acme/live/key", "acme/unchanged"} {
		f.requireNoError(discardResult(f.native.Put(f.ctx, key, []byte("older"), quire.RestoreAttributes(older))))
	}
	input := newGetInput("unchanged")
	input.IfModifiedSince = &older.ChangeTime
	options := backup.Options{FS: vfs.NewMem(), Directory: "/backup", Warn: func(string) {}, Progress: &progress.Counters{}}
	_, err := backup.Create(f.ctx, f.native, options)
	f.requireNoError(err)
	f.putObject("live/key", []byte("newer"))
	droppedDate := f.headObject("live/key").LastModified
	f.requireNoError(discardResult(f.native.DeletePrefix(f.ctx, "", quire.AllowWholeStore())))
	_, err = backup.Restore(f.ctx, f.native, options)
	f.requireNoError(err)

	f.requireEqual("Last-Modified", f.headObject("live/key").LastModified.Unix(), input.IfModifiedSince.Unix())
	f.requireCode(discardResult(f.client.GetObject(f.ctx, input)), "NotModified")
	f.requireModifiedSince(droppedDate)
}

func TestBackupKeepsANativelyEmptiedBucket(t *testing.T) {
	f := startFixture(t)
	f.requireNoError(discardResult(f.native.DeletePrefix(f.ctx, "acme/")))
	options := backup.Options{FS: vfs.NewMem(), Directory: "/backup", Warn: func(string) {}, Progress: &progress.Counters{}}
	f.requireNoError(discardResult(backup.Create(f.ctx, f.native, options)))
	f.requireNoError(discardResult(f.native.DeletePrefix(f.ctx, keyspace.HiddenPrefix+"acme/")))
	f.requireNoError(discardResult(backup.Restore(f.ctx, f.native, options)))
	f.requireBuckets(f.client, "acme")
}

func TestRestoreInPlaceHasOnlyTheBucketsAndCompletionsOfTheBackup(t *testing.T) {
	f := startFixture(t)
	saved := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("report")}, []byte("first"))
	f.completeUpload(saved)
	f.putObject("report", []byte("second"))
	dropped := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("report")}, []byte("third"))
	options := backup.Options{FS: vfs.NewMem(), Directory: "/backup", Warn: func(string) {}, Progress: &progress.Counters{}}
	summary, err := backup.Create(f.ctx, f.native, options)
	f.requireNoError(err)
	f.requireEqual("the object count", summary.ObjectCount, int64(1))
	f.completeUpload(dropped)
	f.requireNoError(discardResult(f.client.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: new("later")})))
	f.requireNoError(discardResult(f.native.DeletePrefix(f.ctx, "", quire.AllowWholeStore())))
	f.requireNoError(discardResult(backup.Restore(f.ctx, f.native, options)))

	f.requireCode(discardResult(f.client.CompleteMultipartUpload(f.ctx, dropped)), "NoSuchUpload")
	f.completeUpload(saved)
	f.requireBody(newGetInput("report"), []byte("second"))
	f.requireBuckets(f.client, "acme")
}
