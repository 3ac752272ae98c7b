package s3gateway

import (
	"context"
	"errors"
	"iter"
	"maps"
	"strconv"
	"strings"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// An upload's idle time is measured in log time, so neither a stepped wall clock nor an outage expires
// it. Objects do not record the log time of their write. A pass therefore stamps each upload that has
// changed since its last stamp, and a later pass, on any gateway, deletes it once the stamp is old.
const (
	maxExpiryInterval = time.Hour
	// minPassesPerExpiry bounds the excess life of an upload, which is two intervals.
	minPassesPerExpiry = 8
	stampTimeName      = recordNamePrefix + "log-time-ms"
	// ordinaryRecordsGlob finds the uploads of release 0.1.0, whose scopes are not recorded anywhere.
	ordinaryRecordsGlob = "**" + recordsDirectory + "*"
)

// expiryPass examines every upload once.
type expiryPass struct {
	server *Server
	status *quire.ClusterStatus
	// unsavedStamps, by stamp key, is shared by all passes of a gateway.
	unsavedStamps map[string]unsavedStamp
}

// unsavedStamp stands for a stamp that full disks have refused.
type unsavedStamp struct {
	version   quire.Version
	logTimeMs uint64
}

func (p expiryPass) isExpired(stampTimeMs uint64) bool {
	return p.status.LogTimeMs >= stampTimeMs+uint64(p.server.uploadExpiry.Milliseconds())
}

func (s *Server) expireUploadsPeriodically(ctx context.Context) {
	mayHaveOrdinaryRecords, unsavedStamps := true, map[string]unsavedStamp{}
	for isRunning := true; isRunning; isRunning = lifetime.Sleep(ctx, min(s.uploadExpiry/minPassesPerExpiry, maxExpiryInterval)) {
		status, err := s.callers.root.GetClusterStatus(ctx)
		if err == nil {
			s.knownVersion.CompareAndSwap(0, status.Version)
			pass := expiryPass{server: s, status: status, unsavedStamps: unsavedStamps}
			// The upload of a stamp of twice the expiry has been removed.
			maps.DeleteFunc(unsavedStamps, func(_ string, stamp unsavedStamp) bool {
				return pass.isExpired(stamp.logTimeMs + uint64(s.uploadExpiry.Milliseconds()))
			})
			if err = pass.examineHiddenUploads(ctx); err == nil && mayHaveOrdinaryRecords {
				var recordCount int
				recordCount, err = pass.examineOrdinaryUploads(ctx)
				mayHaveOrdinaryRecords = err != nil || recordCount > 0
			}
		}
		if err != nil && ctx.Err() == nil {
			s.logger.Warn("the expiry of multipart uploads failed and will be repeated", "error", err)
		}
	}
}

// parseStateKey splits a key of the form SCOPE + directory + ID, which may be hidden.
func parseStateKey(key, directory string) (scope, id string, isMatch bool) {
	key = strings.TrimPrefix(key, keyspace.HiddenPrefix)
	id = key[len(keyspace.GetFolder(key)):]
	scope, isMatch = strings.CutSuffix(key, directory+id)
	return scope, id, isMatch && id != "" && len(id) <= maxUploadIDBytes
}

// scanHiddenKeys omits the audit log, which may have millions of records.
func scanHiddenKeys(ctx context.Context, root *quire.Client) iter.Seq2[quire.ListItem, error] {
	return func(yield func(quire.ListItem, error) bool) {
		for item, err := range root.Scan(ctx, keyspace.HiddenPrefix, quire.Recursive()) {
			if strings.HasPrefix(item.Key, keyspace.ActionPrefix) {
				root.Scan(ctx, keyspace.HiddenPrefix, quire.Recursive(), quire.StartingAt(getPrefixEnd(keyspace.ActionPrefix)))(yield)
				return
			} else if !yield(item, err) {
				return
			}
		}
	}
}

// examineHiddenUploads also visits the stamps of ordinary uploads, whose records a native write may
// have removed. The error of such an upload does not end the pass, since the restore of a prefix may fence its record.
func (p expiryPass) examineHiddenUploads(ctx context.Context) error {
	var receiptKeys []string
	var ordinaryErr error
	for item, err := range scanHiddenKeys(ctx, p.server.callers.root) {
		if err != nil {
			return err
		}
		if _, _, isReceipt := parseStateKey(item.Key, receiptsDirectory); isReceipt {
			if needsStamp, isExpired := p.getReceiptState(&item.ObjectInfo); needsStamp || isExpired {
				receiptKeys = append(receiptKeys, strings.Clone(item.Key))
			}
		}
		if len(receiptKeys) == maxReceiptBatchCount {
			if err := p.examineReceipts(ctx, receiptKeys); err != nil {
				return err
			}
			receiptKeys = nil
		}
		scope, id, isMatch := parseStateKey(item.Key, recordsDirectory)
		if !isMatch {
			scope, id, isMatch = parseStateKey(item.Key, stampsDirectory)
			isMatch = isMatch && !strings.HasSuffix(id, hiddenIDSuffix)
		}
		if !isMatch {
			continue
		}
		if err := p.examineUpload(ctx, scope, id); err != nil && (strings.HasSuffix(id, hiddenIDSuffix) || ctx.Err() != nil) {
			return err
		} else if ordinaryErr == nil {
			ordinaryErr = err
		}
	}
	return errors.Join(ordinaryErr, p.examineReceipts(ctx, receiptKeys))
}

func (p expiryPass) examineOrdinaryUploads(ctx context.Context) (recordCount int, err error) {
	pages := p.server.callers.root.SearchPages(ctx, quire.MatchPath(ordinaryRecordsGlob), quire.WithMinVersion(p.status.Version), quire.WithMaxWait(time.Minute))
	for page, err := range pages {
		if err != nil {
			return 0, err
		}
		for _, hit := range page.Hits {
			if scope, id, isMatch := parseStateKey(hit.Key, recordsDirectory); isMatch {
				if err := p.examineUpload(ctx, scope, id); err != nil {
					return 0, err
				}
				recordCount++
			}
		}
	}
	return recordCount, nil
}

// examineUpload stamps or deletes an upload. Its transaction reads the whole upload, so a part or a
// completion that commits meanwhile takes precedence.
func (p expiryPass) examineUpload(ctx context.Context, scope, id string) error {
	upload, isExpired := newMultipartUpload(scope, id), false
	bucket, _, _ := strings.Cut(scope, "/")
	r := &request{ctx: ctx, server: p.server, client: p.server.callers.root, bucket: bucket}
	err := r.runTransaction(func(ctx context.Context, tx *quire.Tx) (err error) {
		if isExpired, err = p.updateStamp(ctx, tx, upload); err != nil || !isExpired {
			return err
		}
		if upload.addDeletes(tx); !keyspace.IsHidden(upload.recordKey) {
			// The upload may have been all that its bucket contained.
			err = r.putMarkerIfEmpty(ctx, tx)
		}
		return err
	})
	if errors.Is(err, quire.ErrNoSpace) {
		if !isExpired {
			p.unsavedStamps[upload.stampKey] = unsavedStamp{version: p.status.Version, logTimeMs: p.status.LogTimeMs}
		}
		return nil
	}
	if errors.Is(err, quire.ErrInvalidArgument) || errors.Is(err, quire.ErrTooLarge) {
		// Native writes can produce such keys, which must not keep other uploads from expiring.
		p.server.logger.Warn("skipped a malformed multipart upload", "scope", scope, "upload_id", id, "error", err)
		return nil
	}
	if err == nil && isExpired {
		p.server.logger.Info("aborted an expired multipart upload", "scope", scope, "upload_id", id, "expiry", p.server.uploadExpiry)
	}
	return err
}

// updateStamp writes the stamp if the upload has changed since the last one, and deletes it if the
// upload has no record.
func (p expiryPass) updateStamp(ctx context.Context, tx *quire.Tx, upload *multipartUpload) (isExpired bool, err error) {
	record, err := tx.Stat(ctx, upload.recordKey)
	if errors.Is(err, quire.ErrNotFound) {
		tx.Delete(upload.stampKey)
		return false, nil
	} else if err != nil || !isUploadState(&record) {
		return false, err
	}
	parts, err := tx.List(ctx, upload.partsPrefix)
	if err != nil {
		return false, err
	}
	lastWrite := record.Version
	for _, part := range parts.Entries {
		lastWrite = max(lastWrite, part.Version)
	}
	stamp, err := tx.Stat(ctx, upload.stampKey)
	if err != nil && !errors.Is(err, quire.ErrNotFound) {
		return false, err
	}
	if stampTimeMs, err := strconv.ParseUint(stamp.Metadata[stampTimeName], 10, 63); err == nil && stamp.Version > lastWrite {
		return p.isExpired(stampTimeMs), nil
	}
	if unsaved := p.unsavedStamps[upload.stampKey]; unsaved.version >= lastWrite {
		return p.isExpired(unsaved.logTimeMs), nil
	}
	// The log time of the pass would be too early for a write after its version.
	if lastWrite <= p.status.Version {
		metadata := map[string]string{stampTimeName: strconv.FormatUint(p.status.LogTimeMs, 10)}
		tx.Put(upload.stampKey, nil, quire.WithContentType(uploadContentType), quire.WithMetadata(metadata))
	}
	return false, nil
}
