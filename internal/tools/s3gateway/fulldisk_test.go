package s3gateway_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
)

// fillableFS reports less free space than a node's reserve while isFull is set.
type fillableFS struct {
	vfs.FS
	isFull atomic.Bool
}

func (f *fillableFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if f.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 10 << 30, AvailBytes: 512 << 20, UsedBytes: 10<<30 - 512<<20}, nil
	}
	return f.FS.GetDiskUsage(path)
}

func TestLastObjectIsDeletedOnAFullDisk(t *testing.T) {
	f := startFixture(t)
	f.putObject("key", createRandomBody(1<<20))
	f.fillDisk()
	for key, body := range map[string]string{"acme/": "body", "acme/k": "", "aaaa/": ""} {
		_, err := f.native.Transact(f.ctx, func(tx *quire.Tx) error {
			tx.Delete("acme/key")
			tx.Put(key, []byte(body))
			return nil
		})
		f.requireEqual("refusal of a delete with a put of "+key, errors.Is(err, quire.ErrNoSpace), true)
	}
	f.requireNoError(discardResult(f.client.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("key")})))
	f.requireEqual("keys of the bucket", f.listNativeKeys("acme/"), []string{"acme/"})
	f.requireNoError(discardResult(f.client.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: new(bucket)})))
}

func (f *fixture) fillDisk() {
	f.fileSystem.isFull.Store(true)
	for err := error(nil); !errors.Is(err, quire.ErrNoSpace); time.Sleep(20 * time.Millisecond) {
		f.requireNoError(err)
		_, err = f.native.Put(f.ctx, "probe/", nil)
	}
}

func TestUploadExpiresOnAFullDisk(t *testing.T) {
	f := startFixture(t)
	f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key")}, []byte("part"))
	f.fillDisk()
	f.config.UploadExpiry = time.Second
	f.startGateway()
	ctx, cancel := context.WithTimeout(f.ctx, 2*time.Minute)
	defer cancel()
	for uploadCount := 1; uploadCount > 0; time.Sleep(50 * time.Millisecond) {
		listing, err := f.client.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: new(bucket)})
		f.requireNoError(err)
		uploadCount = len(listing.Uploads)
	}
}
