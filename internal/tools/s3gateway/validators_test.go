package s3gateway_test

import (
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
