package s3gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"strconv"
	"strings"

	"github.com/versity/versitygw/s3err"

	"github.com/palisade-docs/quire"
)

// maxReceiptBatchCount bounds the receipts that one transaction of the expiry stamps or deletes.
const maxReceiptBatchCount = 500

// completionVersionName is the metadata of a stamped receipt with its version before the stamp.
const completionVersionName = recordNamePrefix + "completion-version"

// addReceipt records the result of the completion, so that a resend gets it whatever has become of the object.
func (c *completion) addReceipt(tx *quire.Tx, written digests) {
	tx.Put(c.upload.receiptKey, nil, quire.WithContentType(uploadContentType), quire.WithMetadata(map[string]string{
		recordKeyName: c.upload.objectKey, uploadIDName: c.computeIdentity(), digestsName: written.encodeValue(sha256.Sum256(nil)),
	}))
}

// findEarlierResult is called after the completion has failed with cause. It returns the result of an
// earlier or concurrent send, whose effect may be that cause, and sets c.committedVersion if that is known.
func (c *completion) findEarlierResult(cause error) (digests, error) {
	if len(c.upload.id) > maxUploadIDBytes || errors.Is(cause, quire.ErrUnavailable) || errors.Is(cause, quire.ErrOutcomeUnknown) {
		return digests{}, cause
	}
	results, err := c.client.Read(c.ctx, quire.Reads{Stats: []string{c.upload.receiptKey, c.target.key}})
	if err != nil {
		return digests{}, err
	}
	switch receipt, object := results.Stats[0], results.Stats[1]; {
	case receipt != nil && receipt.Metadata[recordKeyName] == c.upload.objectKey && receipt.Metadata[uploadIDName] == c.computeIdentity():
		c.committedVersion, err = c.findWrittenVersion(getCompletionVersion(receipt))
		return getDigests(receipt), err
	case receipt != nil:
		return digests{}, s3err.GetNoSuchUploadErr(c.upload.id)
	case object != nil && c.hasWritten(object):
		return getDigests(object), nil
	}
	return digests{}, cause
}

// getCompletionVersion returns the version that first wrote receipt in this cluster, or 0 if a stamp of release 0.5.0 has lost it.
func getCompletionVersion(receipt *quire.ObjectInfo) quire.Version {
	if receipt.Metadata[stampTimeName] == "" {
		return receipt.Version
	}
	return parseVersionNumber(receipt.Metadata[completionVersionName])
}

// findWrittenVersion returns the version of the completion whose receipt states receiptVersion, or 0. A restore may have written that.
func (c *completion) findWrittenVersion(receiptVersion quire.Version) (quire.Version, error) {
	changes := c.target.witness.config.Versioning
	if receiptVersion == 0 || !changes.isConfigured() {
		return receiptVersion, nil
	}
	written, err := versionIndex{client: c.client, changes: changes}.findWrite(c.ctx, c.target.key, receiptVersion)
	if written == nil || written.Version != receiptVersion && !c.hasWritten(&written.ObjectInfo) {
		return 0, err
	}
	return written.number, nil
}

// hasWritten reports whether an earlier send wrote object. Releases up to 0.2.0 stored only the upload's id.
func (c *completion) hasWritten(object *quire.ObjectInfo) bool {
	identity := object.Metadata[uploadIDName]
	return identity == c.computeIdentity() || identity != "" && identity == c.upload.id && getDigests(object).etag == c.computeETag()
}

// getReceiptState reports whether the pass must write its log time to receipt, or delete it.
func (p expiryPass) getReceiptState(receipt *quire.ObjectInfo) (needsStamp, isExpired bool) {
	stampTimeMs, err := strconv.ParseUint(receipt.Metadata[stampTimeName], 10, 63)
	// A restored receipt may have a later log time of another cluster.
	isStamped := err == nil && stampTimeMs <= p.status.LogTimeMs
	return !isStamped && receipt.Metadata != nil && receipt.Version <= p.status.Version, isStamped && p.isExpired(stampTimeMs)
}

// examineReceipts stamps or deletes the receipts at keys.
func (p expiryPass) examineReceipts(ctx context.Context, keys []string) error {
	_, err := p.server.callers.root.Transact(ctx, func(tx *quire.Tx) error {
		results, err := tx.Read(ctx, quire.Reads{Stats: keys})
		if err != nil {
			return err
		}
		for _, receipt := range results.Stats {
			if receipt == nil {
				continue
			}
			if needsStamp, isExpired := p.getReceiptState(receipt); needsStamp {
				receipt.Metadata[completionVersionName] = strconv.FormatUint(getCompletionVersion(receipt), 10)
				receipt.Metadata[stampTimeName] = strconv.FormatUint(p.status.LogTimeMs, 10)
				tx.Put(receipt.Key, nil, quire.WithContentType(uploadContentType), quire.WithMetadata(receipt.Metadata))
			} else if isExpired {
				tx.Delete(receipt.Key)
			}
		}
		return nil
	})
	if errors.Is(err, quire.ErrNoSpace) || errors.Is(err, quire.ErrTooLarge) {
		p.server.logger.Warn("skipped the receipts of completed uploads", "first_key", keys[0], "error", err)
		return nil
	}
	return err
}

func isReceiptKey(key string) bool {
	_, _, isReceipt := parseStateKey(key, receiptsDirectory)
	return isReceipt
}

// deleteAllButReceipts deletes the other hidden keys of the bucket.
func (r *request) deleteAllButReceipts(ctx context.Context, tx *quire.Tx) error {
	var keys []string
	for item, err := range tx.Scan(ctx, r.getBucketRecordKey(), quire.Recursive()) {
		if err != nil {
			return err
		}
		if !isReceiptKey(item.Key) && len(keys) <= quire.MaxWriteCount {
			keys = append(keys, strings.Clone(item.Key))
		}
	}
	for _, key := range keys {
		tx.Delete(key)
	}
	return nil
}

// deleteReceipts deletes, in batches, the receipts that the bucket had when it was deleted at version.
func (r *request) deleteReceipts(version quire.Version) error {
	for start := r.getBucketRecordKey(); start != ""; {
		page, err := r.client.List(r.ctx, r.getBucketRecordKey(), quire.Recursive(), quire.StartingAt(start), quire.WithLimit(maxReceiptBatchCount))
		if err != nil {
			return err
		}
		if _, err := r.client.Transact(r.ctx, func(tx *quire.Tx) error {
			for _, entry := range page.Entries {
				if isReceiptKey(entry.Key) && entry.Version < version {
					tx.Delete(entry.Key)
				}
			}
			return nil
		}); err != nil {
			return err
		}
		start = page.NextStart
	}
	return nil
}
