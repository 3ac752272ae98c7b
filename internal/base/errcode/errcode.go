// Package errcode defines the typed errors that cross process boundaries.
//
// An error keeps its Code and Message from the package that raised it, through every RPC, to the
// client and the CLI. Callers branch on the Code and never on the message text.
package errcode

import (
	"errors"
	"fmt"
	"time"
)

// Code names the cause of an error. The string values are part of the public API.
type Code string

// Refusals: the request that received one of these had no effect.
const (
	InvalidArgument  Code = "invalid_argument"
	NotFound         Code = "not_found"
	AlreadyExists    Code = "already_exists"
	TooLarge         Code = "too_large"
	ChecksumMismatch Code = "checksum_mismatch"
	SnapshotTooOld   Code = "snapshot_too_old"
	UploadExpired    Code = "upload_expired"
	JournalTruncated Code = "journal_truncated"
	Unavailable      Code = "unavailable"
	IndexUnavailable Code = "index_unavailable"
	Overloaded       Code = "overloaded"
	NoSpace          Code = "no_space"
	QuotaExceeded    Code = "quota_exceeded"
	Unauthenticated  Code = "unauthenticated"
	PermissionDenied Code = "permission_denied"
	UnknownEndpoint  Code = "unknown_endpoint"
	// PreconditionFailed and RangeNotSatisfiable answer the plain HTTP object calls. The former also
	// answers a cluster command with an outdated map_epoch.
	PreconditionFailed  Code = "precondition_failed"
	RangeNotSatisfiable Code = "range_not_satisfiable"
	// NotLeader stays between nodes: a gateway retries and reports Unavailable.
	NotLeader Code = "not_leader"
)

// Transaction states other than committed.
const (
	// Aborted reports a logged decision to abort.
	Aborted Code = "aborted"
	// IDReused reports that the transaction id was decided for different writes.
	IDReused Code = "id_reused"
	// OutcomeUnknown reports that the transaction may have committed, or may still commit.
	OutcomeUnknown Code = "outcome_unknown"
	// OutcomeExpired reports that the outcome is past retention and the id cannot run again.
	OutcomeExpired Code = "outcome_expired"
)

// Internal reports a defect or an I/O failure. It says nothing about the request's effect.
const Internal Code = "internal"

// Error is an error with a Code.
type Error struct {
	Code    Code
	Message string
	// OldestVersion is the oldest usable version for JournalTruncated and SnapshotTooOld, and for
	// the Unavailable error of a shard replica that has not copied its journal. Otherwise it is 0.
	OldestVersion uint64
	// IsLasting marks an Unavailable or OutcomeUnknown whose cause has outlasted any election, so a retry is unlikely to help.
	// On Overloaded, it means that every other gateway would refuse too.
	IsLasting bool
	// IsRecent qualifies IsLasting: the outage is shorter than MaxRecentOutage.
	IsRecent bool
}

// PartialCoverageSuffix ends the message of a pin's SnapshotTooOld error if other pins may keep the
// version readable in a part of its range.
const PartialCoverageSuffix = "; a narrower prefix may still be pinned"

// New returns an Error with a formatted message.
func New(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// From returns the first Error in the chain of err, or an Internal error with the text of err.
// It returns nil for nil.
func From(err error) *Error {
	if err == nil {
		return nil
	}
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded
	}
	return &Error{Code: Internal, Message: err.Error()}
}

// Has reports whether the first Error in the chain of err has the given code.
func Has(err error, code Code) bool {
	coded, ok := errors.AsType[*Error](err)
	return ok && coded.Code == code
}

// MaxRecentOutage is the time that a restart of all nodes may take.
const MaxRecentOutage = 10 * time.Second

// CopyOutage gives e the IsLasting and IsRecent of cause, and returns e.
func (e *Error) CopyOutage(cause *Error) *Error {
	e.IsLasting, e.IsRecent = cause.IsLasting, cause.IsRecent
	return e
}
