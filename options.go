package quire

import (
	"crypto/sha256"
	"maps"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// ListOption modifies List and Scan.
type ListOption func(*listQuery)

// Recursive lists every key under the prefix, without grouping keys into child prefixes.
func Recursive() ListOption { return func(query *listQuery) { query.isRecursive = true } }

// WithLimit ends the listing after limit entries and child prefixes together. 0 means no limit.
func WithLimit(limit int) ListOption { return func(query *listQuery) { query.limit = limit } }

// StartingAt skips the keys below start, which is a key or a Listing.NextStart.
func StartingAt(start string) ListOption { return func(query *listQuery) { query.start = start } }

// PutOption modifies a put.
type PutOption func(*putOptions)

type objectAttributes struct {
	contentType string
	metadata    map[string]string
}

type putOptions struct {
	checkpointPath string
	objectAttributes
	expectedSHA256 []byte
	writeTime      time.Time
	changeTimeMs   uint64
	isTypeDetected bool
	dependsOnKey   bool
}

// WithContentType sets the content type. Without it, the server detects one from the body.
func WithContentType(contentType string) PutOption {
	return func(options *putOptions) { options.contentType = contentType }
}

// WithMetadata sets the user metadata, of at most MaxMetadataBytes.
func WithMetadata(metadata map[string]string) PutOption {
	return func(options *putOptions) { options.metadata = metadata }
}

// WithWriteTime sets ObjectInfo.WriteTime, truncated to milliseconds, for an object that is copied
// from elsewhere. It must be after the start of 1970 and before 10000. The zero time has no effect.
func WithWriteTime(writeTime time.Time) PutOption {
	return func(options *putOptions) { options.writeTime = writeTime.UTC().Truncate(time.Millisecond) }
}

// WithSHA256 refuses a body that has a different digest with ErrChecksumMismatch.
func WithSHA256(digest [sha256.Size]byte) PutOption {
	return func(options *putOptions) { options.expectedSHA256 = digest[:] }
}

// WithCheckpoint is UseCheckpoint for PutStream, which deletes the file after the commit.
func WithCheckpoint(path string) PutOption {
	return func(options *putOptions) { options.checkpointPath = path }
}

// WithKeyDependency aborts the attempt if the key is written after its snapshot, or a folder above it is
// deleted or moved, so that a request that arrives late undoes no newer write. Unlike Tx.DependOnKey, it
// does not make the body a manifest, which is stored inline.
func WithKeyDependency() PutOption {
	return func(options *putOptions) { options.dependsOnKey = true }
}

// RestoreAttributes gives the object the content type, metadata and times of info, and thus its ETag and dates.
// The body must have the SHA-256 of info. It needs a token without a prefix.
func RestoreAttributes(info ObjectInfo) PutOption {
	return func(options *putOptions) {
		WithWriteTime(info.WriteTime)(options)
		options.contentType, options.metadata, options.expectedSHA256 = info.ContentType, info.Metadata, info.SHA256[:]
		options.changeTimeMs, options.isTypeDetected = getChangeTimeMs(info), !info.IsTypeDeclared
	}
}

func getChangeTimeMs(info ObjectInfo) uint64 { return uint64(max(info.ChangeTime.UnixMilli(), 0)) }

// TransferOption modifies a move or a copy. DeletePrefix and Purge accept AllowPartialName and AllowWholeStore.
type TransferOption func(*transferOptions)

type transferOptions struct {
	overwrite    bool
	attributes   *objectAttributes
	scope        keyspace.RecursiveScope
	changeTimeMs uint64
}

// RestoreChangeTime gives the destination of a Move or Copy the ChangeTime of info.
// It needs a token without a prefix.
func RestoreChangeTime(info ObjectInfo) TransferOption {
	return func(options *transferOptions) { options.changeTimeMs = getChangeTimeMs(info) }
}

// AllowPartialName lets DeletePrefix, MovePrefix, CopyPrefix and Purge take prefixes that do not end with "/".
// The prefix "t1" then also matches "t10/a".
func AllowPartialName() TransferOption {
	return func(options *transferOptions) { options.scope.AllowsPartialName = true }
}

// AllowWholeStore lets DeletePrefix, MovePrefix, CopyPrefix and Purge take the empty prefix, which
// matches every object. As a destination, it is the root of the store.
func AllowWholeStore() TransferOption {
	return func(options *transferOptions) { options.scope.AllowsWholeStore = true }
}

// ReplaceAttributes gives the destination of Move or Copy this metadata and, unless it is empty,
// this content type. The body is still shared. With Overwrite, the destination may be the source.
func ReplaceAttributes(contentType string, metadata map[string]string) TransferOption {
	attributes := &objectAttributes{contentType: contentType, metadata: maps.Clone(metadata)}
	return func(options *transferOptions) { options.attributes = attributes }
}

// Overwrite replaces an occupied destination instead of failing with ErrAlreadyExists.
func Overwrite() TransferOption { return func(options *transferOptions) { options.overwrite = true } }

// UploadOption modifies Upload.
type UploadOption func(*uploadOptions)

type uploadOptions struct {
	expectedSize   *int64
	expectedSHA256 []byte
	checkpointPath string
}

// UseCheckpoint records the stored parts in the file at path. Within the upload lease, a later call with that
// file and the same credential reads its body from the start, but sends only from the first part that is absent
// or differs. The caller deletes the file after the commit. A body that can seek must be at offset 0, and any other
// must be a new reader in each call; otherwise the error is ErrInvalidArgument.
func UseCheckpoint(path string) UploadOption {
	return func(options *uploadOptions) { options.checkpointPath = path }
}

// ExpectSize refuses a body that has a different size with ErrChecksumMismatch.
func ExpectSize(size int64) UploadOption {
	return func(options *uploadOptions) { options.expectedSize = &size }
}

// ExpectSHA256 refuses a body that has a different digest with ErrChecksumMismatch.
func ExpectSHA256(digest [sha256.Size]byte) UploadOption {
	return func(options *uploadOptions) { options.expectedSHA256 = digest[:] }
}

// SnapshotOption modifies Snapshot and SnapshotAt.
type SnapshotOption func(*snapshotOptions)

type snapshotOptions struct {
	pinPrefix string
}

// PinOnlyPrefix keeps only the keys under prefix readable beyond the cluster's read window, so that
// the history of all other keys can be reclaimed.
func PinOnlyPrefix(prefix string) SnapshotOption {
	return func(options *snapshotOptions) { options.pinPrefix = prefix }
}

// TxOption modifies Begin.
type TxOption func(*Tx)

// WithID sets the transaction id, of 1 to 128 bytes. One id has one outcome: a later commit with
// the same id and the same writes returns it, and one with other writes fails with ErrIDReused.
// The outcome is kept without a time limit.
func WithID(id string) TxOption { return func(tx *Tx) { tx.setCallerID(id) } }

// AtSnapshot makes the transaction read at version instead of a fresh snapshot. A read of an object that was erased
// or purged before the transaction's first read fails with ErrSnapshotTooOld, unless its context is from Snapshot.ShareWith.
func AtSnapshot(version Version) TxOption { return func(tx *Tx) { tx.setSnapshot(version) } }

// TransactOption modifies Transact.
type TransactOption func(*transactOptions)

type transactOptions struct {
	idempotencyKey *string
	limitsRetries  bool
	isTraced       bool
}

// LimitRetriesToTimeout makes Transact return the error of its last attempt once its retries have lasted for Config.Timeout.
// The time in the queue of a range lease does not count.
func LimitRetriesToTimeout() TransactOption {
	return func(options *transactOptions) { options.limitsRetries = true }
}

// WithIdempotencyKey makes all calls of Transact with this key, from any process of the same
// principal, commit at most once. The later calls return the Result of the one that committed. The
// guarantee has no time limit.
func WithIdempotencyKey(key string) TransactOption {
	return func(options *transactOptions) { options.idempotencyKey = &key }
}

// applyOptions returns the settings that options describe. It allocates only if there are options.
func applyOptions[Settings any, Option ~func(*Settings)](options []Option) (defaults Settings) {
	if len(options) == 0 {
		return defaults
	}
	settings := new(Settings)
	for _, option := range options {
		option(settings)
	}
	return *settings
}
