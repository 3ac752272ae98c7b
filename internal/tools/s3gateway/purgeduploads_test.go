package s3gateway_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func TestPurgeOfADeletedTenantDeletesItsUploads(t *testing.T) {
	f := startFixture(t)
	root, prefix := f.native, bucket+"/"
	neighborKey := keyspace.HiddenPrefix + bucket + "-2/" + keyspace.S3UploadsDirectory + "id-h"
	_, err := root.Put(f.ctx, neighborKey, nil)
	f.requireNoError(err)
	f.putObject("contract", []byte("body"))
	upload := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("payroll")}, []byte("part"))
	purgeAndListParts := func() error {
		_, err := root.Purge(f.ctx, prefix)
		f.requireNoError(err)
		f.putObject("contract", []byte("body"))
		_, err = f.client.ListParts(f.ctx, &s3.ListPartsInput{Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId})
		return err
	}
	_, err = root.Purge(f.ctx, prefix+".", quire.AllowPartialName())
	f.requireNoError(err)
	f.requireNoError(purgeAndListParts())

	// This leaves the bucket's marker.
	_, err = f.client.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: upload.Bucket, Key: new("contract")})
	f.requireNoError(err)
	f.requireCode(purgeAndListParts(), "NoSuchUpload")
	listing, err := root.List(f.ctx, keyspace.HiddenPrefix+prefix+keyspace.S3Directory, quire.Recursive())
	f.requireNoError(err)
	f.requireEqual("remaining hidden keys", len(listing.Entries), 0)
	_, err = root.Stat(f.ctx, neighborKey)
	f.requireNoError(err)
}

func TestPurgeDeletesTheUploadsOfEnclosingTokens(t *testing.T) {
	f := startFixture(t)
	requireCode := func(upload *s3.CompleteMultipartUploadInput, expected string) {
		f.Helper()
		_, err := f.client.ListParts(f.ctx, &s3.ListPartsInput{Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId})
		f.requireCode(err, expected)
	}
	var purged []*s3.CompleteMultipartUploadInput
	for range 4 {
		purged = append(purged, f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("users/1/passport")}, []byte("part")))
	}
	kept := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("users/10/passport")}, []byte("part"))
	_, err := f.native.Purge(f.ctx, "acme/users/1/")
	f.requireNoError(err)
	for _, upload := range purged {
		requireCode(upload, "NoSuchUpload")
	}
	requireCode(kept, "")
	f.requireEqual("the count of parts", len(f.listNativeKeys(keyspace.HiddenPrefix+"acme/"+keyspace.S3PartsDirectory)), 1)
	// The bucket has only its marker.
	_, err = f.native.Purge(f.ctx, "ac", quire.AllowPartialName())
	f.requireNoError(err)
	requireCode(kept, "NoSuchUpload")
}

func TestPurgeDeletesTheReceiptsOfReplacedObjects(t *testing.T) {
	f := startFixture(t)
	completions := map[string]*s3.CompleteMultipartUploadInput{}
	for _, key := range []string{"docs/current", "docs/deleted", "docs/replaced", "other/replaced"} {
		completions[key] = f.uploadParts(&s3.CreateMultipartUploadInput{Key: new(key)}, []byte("part"))
		_, err := f.client.CompleteMultipartUpload(f.ctx, completions[key])
		f.requireNoError(err)
	}
	f.putObject("docs/replaced", []byte("body"))
	f.putObject("other/replaced", []byte("body"))
	_, err := f.native.Delete(f.ctx, "acme/docs/deleted")
	f.requireNoError(err)
	_, err = f.native.Purge(f.ctx, "acme/docs/")
	f.requireNoError(err)
	f.requireEqual("the count of receipts", len(f.listNativeKeys(keyspace.HiddenPrefix+"acme/"+keyspace.S3ReceiptsDirectory)), 2)
	for key, expected := range map[string]string{"docs/current": "", "docs/deleted": "NoSuchUpload", "docs/replaced": "NoSuchUpload", "other/replaced": ""} {
		_, err := f.client.CompleteMultipartUpload(f.ctx, completions[key])
		f.requireCode(err, expected)
	}
}
