package quire

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/client/transaction"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// initialWriteCapacity holds the writes of a typical transaction in one allocation.
const initialWriteCapacity = 8

// Tx is one attempt of a transaction. Its reads see one snapshot with its own writes applied in
// order. Its writes are buffered until Commit, which reports the first invalid one. A Tx is not safe
// for concurrent use.
type Tx struct {
	reader
	session session
	reads   transaction.ReadSet
	writes  []write
	// appliedWriteCount is the number of writes that session.overlay reflects.
	appliedWriteCount int
	id                string
	// isLogRequired makes Commit log a decision even without writes.
	isLogRequired bool
	// canRetry is set under Transact, where an abort for the age of the snapshot is invisible.
	canRetry bool
	// heldLease is CommitRequest.HeldLease.
	heldLease []byte
	// dependsOnWrites makes the commit conflict with any newer write of a key that it writes.
	dependsOnWrites bool
	// err is the first invalid argument, or the reason that the Tx is unusable.
	err error

	// isSealed is set by Commit and Rollback, after which nothing may be read or written.
	isSealed bool
	// bodies holds the put bodies that Commit has uploaded.
	bodies *uploadedBodies
	// uploadsAllBodies keeps the commit request small.
	uploadsAllBodies bool
	// transferTime is how long the bandwidth of a link delayed the commit request.
	transferTime time.Duration
	// request has the same id, snapshot, reads and writes in every resend.
	request *quirev1.CommitRequest
	// hasUnknownEffect is set once request may have reached the log without a reply.
	hasUnknownEffect bool
	// decision is the logged decision of the id, once it is known.
	decision *quirev1.CommitResponse
}

// Begin starts a transaction without any I/O: its first read takes the snapshot. Most callers
// should use Transact, which retries after a conflict.
func (c *Client) Begin(options ...TxOption) *Tx {
	tx := &Tx{}
	tx.source, tx.session = tx, session{client: c, reads: &tx.reads}
	for _, option := range options {
		option(tx)
	}
	return tx
}

func (t *Tx) setCallerID(id string) {
	t.id, t.isLogRequired = id, true
	if err := validateTransactionID(id); err != nil {
		t.recordError(err)
	} else if embedded := keyspace.GetEmbeddedSnapshot(id); embedded != 0 {
		t.setSnapshot(embedded)
	}
}

func (t *Tx) setSnapshot(version Version) {
	switch previous := t.session.version; {
	case version == 0:
		t.recordError(newZeroVersionError())
	case previous != 0 && previous != version:
		t.recordError(newError(CodeInvalidArgument, "the transaction's id and options name two snapshots, %d and %d", previous, version))
	}
	t.session.version, t.session.isVersionStated = version, true
}

func validateTransactionID(id string) error {
	if id == "" || len(id) > keyspace.MaxTransactionIDBytes {
		return newError(CodeInvalidArgument, "transaction id has %d bytes; an id has 1 to %d", len(id), keyspace.MaxTransactionIDBytes)
	}
	return nil
}

// ID returns the transaction id. A generated id embeds the snapshot, so it is empty until a read,
// GetSnapshot or Commit has fixed the snapshot.
func (t *Tx) ID() string {
	if t.id == "" && t.session.version != 0 {
		t.id = keyspace.FormatGeneratedID(t.session.version, rand.Uint32(), rand.Uint64())
	}
	return t.id
}

// GetSnapshot returns the version at which t reads, and takes a fresh snapshot if it has none.
func (t *Tx) GetSnapshot(ctx context.Context) (Version, error) {
	if t.session.version == 0 {
		if err := t.session.verifyVersion(ctx); err != nil {
			return 0, err
		}
	}
	return t.session.version, nil
}

// Put writes a copy of body at key.
func (t *Tx) Put(key string, body []byte, options ...PutOption) {
	t.addWrite(newPutWrite(key, bytes.Clone(body), nil, options))
}

// PutUpload writes the body of upload at key.
func (t *Tx) PutUpload(key string, upload *Upload, options ...PutOption) {
	if upload == nil || len(upload.handle) == 0 {
		t.recordError(newError(CodeInvalidArgument, "the upload for key %q was not returned by Client.Upload", key))
		return
	}
	t.addWrite(newPutWrite(key, nil, upload, options))
}

// Delete removes key, which may be absent.
func (t *Tx) Delete(key string) { t.addWrite(write{kind: writeDelete, key: key}) }

// DeletePrefix removes every key under prefix, which must end with "/" unless an option allows more.
func (t *Tx) DeletePrefix(prefix string, options ...TransferOption) {
	t.addWrite(newTransferWrite(writeDelete, true, prefix, "", options))
}

// Move renames an object without transferring its body. The commit fails with ErrNotFound if from
// is absent, and with ErrAlreadyExists if to is occupied and Overwrite is not given.
func (t *Tx) Move(from, to string, options ...TransferOption) {
	t.addWrite(newTransferWrite(writeMove, false, from, to, options))
}

// Copy is Move without the removal of from.
func (t *Tx) Copy(from, to string, options ...TransferOption) {
	t.addWrite(newTransferWrite(writeCopy, false, from, to, options))
}

// MovePrefix moves every key under from, replacing that prefix with to. Both must end with "/" unless
// an option allows more, and to may be empty.
func (t *Tx) MovePrefix(from, to string, options ...TransferOption) {
	t.addWrite(newTransferWrite(writeMove, true, from, to, options))
}

// CopyPrefix is MovePrefix without the removal of the sources.
func (t *Tx) CopyPrefix(from, to string, options ...TransferOption) {
	t.addWrite(newTransferWrite(writeCopy, true, from, to, options))
}

// DependOnKey aborts the transaction if key is written after its snapshot, as a read of key would.
func (t *Tx) DependOnKey(key string) {
	if t.acceptOperation(keyspace.ValidateKey(key)) {
		t.reads.AddKey(key)
		t.isLogRequired = true
	}
}

// DependOnDestination is WithKeyDependency for key, which a put, move or copy of the transaction writes.
func (t *Tx) DependOnDestination(key string) {
	if t.acceptOperation(keyspace.ValidateKey(key)) {
		t.reads.AddKeyRange(key)
	}
}

// DependOnPrefix aborts the transaction if any key under prefix is written after its snapshot.
func (t *Tx) DependOnPrefix(prefix string) {
	if t.acceptOperation(keyspace.ValidatePrefix(prefix)) {
		t.reads.BeginScan(prefix, prefix).MarkComplete()
		t.isLogRequired = true
	}
}

// Rollback discards a transaction that is not committed. It does not undo or resolve a Commit, so
// it can be deferred.
func (t *Tx) Rollback() {
	if t.decision == nil {
		t.recordError(errRolledBack)
	}
	t.isSealed = true
	t.bodies.releaseUploads()
}

var errRolledBack = newError(CodeInvalidArgument, "the transaction is rolled back")

func newSealedError() *Error {
	return newError(CodeInvalidArgument, "the transaction was used after Commit or Rollback")
}

func (c *Client) validateWrite(next write) error {
	err := next.validateWrite()
	if !c.allowsHiddenWrites {
		err = cmp.Or(err, keyspace.ValidateVisibility(next.key), keyspace.ValidateVisibility(next.destination))
	}
	if err != nil {
		return convertError(err)
	}
	return nil
}

func (t *Tx) addWrite(next write) {
	if !t.acceptOperation(t.session.client.validateWrite(next)) {
		return
	}
	if next.put != nil && next.put.dependsOnKey {
		t.reads.AddKeyRange(next.key)
	}
	if t.writes == nil {
		t.writes = make([]write, 0, initialWriteCapacity)
	}
	t.writes = append(t.writes, next)
}

// acceptOperation reports whether a buffered operation with the given validation result is added.
func (t *Tx) acceptOperation(validationErr error) bool {
	if validationErr != nil {
		t.recordError(convertError(validationErr))
	} else if t.isSealed {
		t.recordError(newSealedError())
	}
	return t.err == nil
}

func (t *Tx) recordError(err error) {
	if t.err == nil {
		t.err = err
	}
}

// openSession brings the overlay up to date.
func (t *Tx) openSession(ctx context.Context) (*session, error) {
	switch {
	case t.err != nil:
		return nil, t.err
	case t.isSealed:
		return nil, newSealedError()
	case t.appliedWriteCount < len(t.writes):
		appliedCount, err := t.session.applyWrites(ctx, t.writes[t.appliedWriteCount:])
		if t.appliedWriteCount += appliedCount; err != nil {
			return nil, err
		}
	}
	return &t.session, nil
}
