package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire"
)

// A receipt is committed with a group of restored objects, so it tells one that another client has deleted from one
// that is yet to be restored. Its body has the SHA-256 of each key that an error told the operator to remove.

// splitSuffix follows the key of a receipt, if the halves of its group have receipts of their own.
const splitSuffix = "-split"

var errGroupSplit = errors.New("an earlier run restored the objects in halves")

func (r *restorer) getReceiptPrefix() string { return r.markerKey + "/" }

func (r *restorer) formatReceiptKey(objects []*quire.ObjectInfo) string {
	return fmt.Sprintf("%s%x-%d", r.getReceiptPrefix(), hashKey(objects[0].Key), len(objects))
}

func hashKey(key string) []byte {
	sum := sha256.Sum256([]byte(key))
	return sum[:]
}

// checkReceipt returns ErrClusterChanged if one of missing has been restored before, or if overwrittenKey is not empty.
func (r *restorer) checkReceipt(ctx context.Context, tx *quire.Tx, receiptKey string, missing []*quire.ObjectInfo, overwrittenKey string) error {
	results, err := tx.Read(ctx, quire.Reads{Gets: []string{receiptKey}, Stats: []string{receiptKey + splitSuffix}})
	if err != nil {
		return err
	}
	receipt := results.Gets[0]
	if receipt == nil && results.Stats[0] != nil {
		return errGroupSplit
	}
	for _, info := range missing {
		if receipt != nil && !bytes.Contains(receipt.Body, hashKey(info.Key)) {
			return newChangedError(info.Key, fmt.Sprintf("was deleted by another client; to restore it again, remove key %q", receiptKey))
		}
	}
	if overwrittenKey == "" {
		return nil
	}
	if receipt != nil && !bytes.Contains(receipt.Body, hashKey(overwrittenKey)) {
		// An operator who deletes the key after this error expects the backup's object there.
		_, err = r.client.Put(ctx, receiptKey, slices.Concat(receipt.Body, hashKey(overwrittenKey)))
	}
	return errors.Join(newChangedError(overwrittenKey, "has another object"), err)
}
