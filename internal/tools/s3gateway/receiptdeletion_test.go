package s3gateway_test

import (
	"fmt"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func TestBucketWithMoreReceiptsThanATransactionHoldsIsDeleted(t *testing.T) {
	if testing.Short() {
		t.Skip("the test writes over 100,000 keys")
	}
	f := startFixture(t)
	for batchIndex := range 101 {
		f.requireNoError(discardResult(f.native.Transact(f.ctx, func(tx *quire.Tx) error {
			for index := range 1000 {
				tx.Put(fmt.Sprintf("%sacme/.quire-s3/done/%d-%d", keyspace.HiddenPrefix, batchIndex, index), nil, quire.WithContentType("application/x-quire-s3-upload"))
			}
			return nil
		})))
	}
	f.requireNoError(newBucketDeletion(bucket)(f.ctx, f.client, nil))
	f.requireNativeKeys()
}
