package certifier

import (
	"crypto/sha256"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// TransactionID is the fixed-size form of a principal's transaction id.
type TransactionID struct {
	// Snapshot is the version that a generated id embeds, or 0 for an id that the caller chose.
	Snapshot uint64
	Hash     [16]byte
}

// NewTransactionID returns the TransactionID of id in the scope of principal.
func NewTransactionID(principal, id string) TransactionID {
	var buffer [192]byte
	sum := sha256.Sum256(append(codec.AppendBytes(buffer[:0], principal), id...))
	return TransactionID{Snapshot: keyspace.GetEmbeddedSnapshot(id), Hash: [16]byte(sum[:])}
}

// NewRequestHash returns the Record.RequestHash of a chosen id and its writes.
func NewRequestHash(id string, writesDigest [8]byte) [16]byte {
	// No principal's name starts with NUL.
	return NewTransactionID("\x00"+string(writesDigest[:]), id).Hash
}

// Status is the state of a transaction.
type Status uint8

const (
	// StatusUnknown reports that a lookup found no decision. The transaction may still commit.
	StatusUnknown Status = iota
	// StatusCommitted reports a logged decision to commit.
	StatusCommitted
	// StatusAborted reports a logged decision to abort.
	StatusAborted
	// StatusExpired reports a snapshot below the outcome floor: an earlier decision may have been
	// dropped, and no new one is made.
	StatusExpired
	// StatusInvalid reports a malformed record, or a snapshot that is 0 or above the current
	// version. No decision is made.
	StatusInvalid
	// StatusSuspended reports a chosen id that may have committed in a cluster whose outcomes have not
	// been restored. No decision is made.
	StatusSuspended
	// StatusForeignResend reports a request that another principal has committed. No decision is made.
	StatusForeignResend
	// StatusUncheckedUpload reports uploads whose gateway did not know of an enforced UploadCheck. No decision is made.
	StatusUncheckedUpload
	// StatusNewerWrite reports a write key that was written after Record.GuardVersion. No decision is made.
	StatusNewerWrite
	// StatusWithheld stands for a commit that a forced recovery has retained, and that may still be discarded. No verdict has it.
	StatusWithheld
	// StatusBlocked stands for a record that a range lease has kept out of the log. No verdict has it.
	StatusBlocked
	// StatusUnconfirmedAbsence stands for a record that the leader has kept out of the log, because IsUnwrittenSince was false. No verdict has it.
	StatusUnconfirmedAbsence
)

func (s Status) String() string {
	return [...]string{"unknown", "committed", "aborted", "expired", "invalid", "suspended", "foreign_resend", "unchecked_upload", "newer_write", "withheld", "blocked", "unconfirmed_absence"}[min(s, StatusUnconfirmedAbsence)]
}

// Reason is the cause of an abort. The numbers are stored on disk.
type Reason uint8

const (
	// ReasonNone is the Reason of a commit, and of an id without a decision.
	ReasonNone Reason = iota
	// ReasonConflict reports a write to the read set after the snapshot.
	ReasonConflict
	// ReasonSnapshotTooOld reports a snapshot below the conflict floor.
	ReasonSnapshotTooOld
	// ReasonUploadExpired reports a lease epoch below the lease floor.
	ReasonUploadExpired
	// ReasonResolved reports that a resolve record preceded the transaction's own.
	ReasonResolved
	// reasonExpired makes StatusExpired permanent for a chosen id whose decision a restore, or release 0.2.0 or earlier, may have dropped.
	reasonExpired
)

// String returns the name of r in the public API.
func (r Reason) String() string {
	return [...]string{"", "conflict", "snapshot_too_old", "upload_expired", "resolved"}[min(r, ReasonResolved)]
}

// Outcome is the answer to a record or a lookup.
type Outcome struct {
	Status Status
	// Version is the commit version, or 0 unless Status is StatusCommitted.
	Version uint64
	Reason  Reason
	// WritesDigest comes from the record that was decided. It is zero for ReasonResolved.
	WritesDigest [8]byte
	// IsDuplicate reports that the id had a decision before this record, and this is that decision.
	IsDuplicate bool
	// ConflictKey or else ConflictRange is what was overwritten. They are set only for a conflict
	// that this record decided, and for StatusNewerWrite.
	ConflictKey   string
	ConflictRange keyspace.Range
}

// reviseRetainedCommit replaces the stored outcome of a commit that clusterMap has discarded, or has not yet confirmed.
func (o *Outcome) reviseRetainedCommit(clusterMap *topologypb.ClusterMap) {
	switch {
	case !o.IsDuplicate || o.Status != StatusCommitted:
	case topology.IsCommitDiscarded(clusterMap, o.Version):
		*o = Outcome{Status: StatusAborted, Reason: ReasonResolved, IsDuplicate: true}
	case topology.IsCommitUnconfirmed(clusterMap, o.Version):
		*o = Outcome{Status: StatusWithheld}
	}
}

// Result is what Machine.Apply returns for an entry.
type Result struct {
	// Outcomes has one element for each record of a batch.
	Outcomes []Outcome
	// Version is the newest commit after the entry.
	Version uint64
	// Err is an *errcode.Error for a refused command or a malformed entry.
	Err error
}

// Decision lists the commits of one log entry.
type Decision struct {
	LogIndex, FirstVersion uint64
	// TimeMs is the commit time of all of them.
	TimeMs uint64
	// Committed holds the indexes of the committed records. Their versions count up from FirstVersion.
	// It is empty for a version gap, which ends at FirstVersion - 1.
	Committed []uint32
}

// Listener observes the commits in version order. Its methods must not block.
type Listener interface {
	// Reset is called by Open and RestoreSnapshot: decisions continue above version.
	Reset(version uint64)
	// Publish is called by Apply for each entry that raises the version, also during the replay after a
	// restart, and before GetVersion reflects the entry. It may retain its arguments.
	Publish(decision Decision, entry []byte)
}
