package s3gateway_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/palisade-docs/quire"
)

func (f *fixture) copyObject(source, destination string) (*s3.CopyObjectOutput, error) {
	return f.client.CopyObject(f.ctx, &s3.CopyObjectInput{Bucket: new(bucket), Key: &destination, CopySource: &source})
}

func discardResult[Result any](_ Result, err error) error { return err }

// replacements holds each way to give "live/key" the body "older", which "archive/key" has.
var replacements = map[string]func(*fixture) error{
	"S3 put": func(f *fixture) error {
		return discardResult(f.client.PutObject(f.ctx, newPutInput("live/key", []byte("older"))))
	},
	"S3 copy": func(f *fixture) error { return discardResult(f.copyObject("acme/archive/key", "live/key")) },
	"S3 delete and put": func(f *fixture) error {
		f.requireNoError(discardResult(f.client.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("live/key")})))
		return discardResult(f.client.PutObject(f.ctx, newPutInput("live/key", []byte("older"))))
	},
	"native copy": func(f *fixture) error {
		return discardResult(f.native.Copy(f.ctx, "acme/archive/key", "acme/live/key", quire.Overwrite()))
	},
	"native move": func(f *fixture) error {
		return discardResult(f.native.Move(f.ctx, "acme/archive/key", "acme/live/key", quire.Overwrite()))
	},
	"native prefix move": func(f *fixture) error {
		return discardResult(f.native.MovePrefix(f.ctx, "acme/archive/", "acme/live/", quire.Overwrite()))
	},
	"native put with a stated time": func(f *fixture) error {
		return discardResult(f.native.Put(f.ctx, "acme/live/key", []byte("older"), quire.WithWriteTime(time.Unix(1, 0))))
	},
}

func waitForNextSecond() { time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) }

// requireModifiedSince checks that every date condition treats "live/key" as modified since date.
func (f *fixture) requireModifiedSince(date *time.Time) {
	f.Helper()
	input := newGetInput("live/key")
	input.IfModifiedSince = date
	f.requireBody(input, []byte("older"))
	input.IfModifiedSince, input.IfUnmodifiedSince, input.Range = nil, date, new("bytes=2-")
	f.requireCode(discardResult(f.client.GetObject(f.ctx, input)), "PreconditionFailed")
	_, err := f.client.CopyObject(f.ctx, &s3.CopyObjectInput{Bucket: new(bucket), Key: new("copy"), CopySource: new("acme/live/key"), CopySourceIfUnmodifiedSince: date})
	f.requireCode(err, "PreconditionFailed")
	_, err = f.client.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: input.Key, IfMatchLastModifiedTime: date})
	f.requireCode(err, "PreconditionFailed")
}

func TestLastModifiedAdvancesWithEveryReplacement(t *testing.T) {
	for name, replaceObject := range replacements {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.putObject("archive/key", []byte("older"))
			f.putObject("live/key", []byte("newer"))
			date := f.headObject("live/key").LastModified
			waitForNextSecond()
			f.requireNoError(replaceObject(f))
			f.requireModifiedSince(date)

			listing, err := f.client.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: new(bucket), Prefix: new("live/")})
			f.requireNoError(err)
			input := newGetInput("live/key")
			input.IfModifiedSince = f.headObject("live/key").LastModified
			f.requireEqual("listed time", listing.Contents[0].LastModified.UnixMilli(), input.IfModifiedSince.UnixMilli())
			f.requireCode(discardResult(f.client.GetObject(f.ctx, input)), "NotModified")
		})
	}
}

func TestDateConditionsDetectTwoChangesInOneSecond(t *testing.T) {
	for name, replaceObject := range replacements {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			// A busy machine may separate the changes by a second, and the conditions hold then too.
			var date *time.Time
			for attempt := 0; attempt == 0 || attempt < 10 && !f.headObject("live/key").LastModified.Equal(*date); attempt++ {
				f.putObject("archive/key", []byte("older"))
				f.putObject("live/key", []byte("newer"))
				date = f.headObject("live/key").LastModified
				f.requireNoError(replaceObject(f))
			}
			f.requireModifiedSince(date)
			_, content := f.sendSigned("GET /acme/live/key", "", "Range: bytes=2-", "If-Range: "+date.Format(http.TimeFormat))
			f.requireEqual("body after If-Range", content, "older")
		})
	}
}

func TestTwoPutsInOneSecondAreDetectedAfterTheReadWindow(t *testing.T) {
	f := startFixtureWithSettings(t, quire.InitOptions{ReadWindow: 5 * time.Second, ConflictWindow: 5 * time.Second})
	waitForNextSecond()
	f.putObject("unchanged", nil)
	f.putObject("live/key", []byte("newer"))
	replaced, err := f.native.Stat(f.ctx, "acme/live/key")
	f.requireNoError(err)
	f.putObject("live/key", []byte("older"))
	for !errors.Is(err, quire.ErrSnapshotTooOld) {
		f.requireNoError(err)
		time.Sleep(100 * time.Millisecond)
		f.putNativeObjects("other/key")
		tx := f.native.Begin(quire.AtSnapshot(replaced.Version))
		_, err = tx.Stat(f.ctx, replaced.Key)
		tx.Rollback()
	}
	input := newGetInput("live/key")
	input.IfModifiedSince = &replaced.ChangeTime
	f.requireBody(input, []byte("older"))
	input.Key, input.IfModifiedSince = new("unchanged"), f.headObject("unchanged").LastModified
	f.requireCode(discardResult(f.client.GetObject(f.ctx, input)), "NotModified")
}

func TestCopyReportsTheTimeOfTheCopy(t *testing.T) {
	f := startFixture(t)
	f.putObject("source", nil)
	waitForNextSecond()
	copied, err := f.copyObject("acme/source", "copy")
	f.requireNoError(err)
	f.requireEqual("LastModified", copied.CopyObjectResult.LastModified.Unix(), f.headObject("copy").LastModified.Unix())
}
