package s3gateway_test

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// startFixtureWithHiddenKeys puts more keys into the hidden directory than a transaction can delete.
func startFixtureWithHiddenKeys(t *testing.T, directory string) *fixture {
	if testing.Short() {
		t.Skip("the test writes over 100,000 keys")
	}
	f := startFixture(t)
	for batchIndex := range 101 {
		f.requireNoError(discardResult(f.native.Transact(f.ctx, func(tx *quire.Tx) error {
			for index := range 1000 {
				tx.Put(fmt.Sprintf("%sacme/.quire-s3/%s/%d-%d", keyspace.HiddenPrefix, directory, batchIndex, index), nil, quire.WithContentType("application/x-quire-s3-upload"))
			}
			return nil
		})))
	}
	return f
}

func TestFailedBucketDeletionKeepsItsReceipts(t *testing.T) {
	f := startFixtureWithHiddenKeys(t, "parts")
	upload := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key")}, []byte("part"))
	f.completeUpload(upload)
	f.requireNoError(deleteKey(f.ctx, f.client, nil))
	f.requireEqual("the failure of the deletion", newBucketDeletion(bucket)(f.ctx, f.client, nil) != nil, true)
	f.completeUpload(upload)
}

func TestBucketWithMoreReceiptsThanATransactionHoldsIsDeleted(t *testing.T) {
	f := startFixtureWithHiddenKeys(t, "done")
	f.requireNoError(newBucketDeletion(bucket)(f.ctx, f.client, nil))
	f.requireNativeKeys()
}
