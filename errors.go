package quire

import (
	"context"
	"errors"
	"fmt"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/client/routing"
)

// Code is a string that names the cause of an Error, for example "not_found".
type Code = errcode.Code

// Codes of refusals: the request had no effect.
const (
	CodeInvalidArgument  = errcode.InvalidArgument
	CodeNotFound         = errcode.NotFound
	CodeAlreadyExists    = errcode.AlreadyExists
	CodeTooLarge         = errcode.TooLarge
	CodeChecksumMismatch = errcode.ChecksumMismatch
	CodeSnapshotTooOld   = errcode.SnapshotTooOld
	CodeUploadExpired    = errcode.UploadExpired
	CodeJournalTruncated = errcode.JournalTruncated
	CodeUnavailable      = errcode.Unavailable
	CodeIndexUnavailable = errcode.IndexUnavailable
	CodeOverloaded       = errcode.Overloaded
	CodeNoSpace          = errcode.NoSpace
	CodeQuotaExceeded    = errcode.QuotaExceeded
	CodeUnauthenticated  = errcode.Unauthenticated
	CodePermissionDenied = errcode.PermissionDenied
	CodeUnknownEndpoint  = errcode.UnknownEndpoint
	// CodePreconditionFailed refuses an administrative change that is unconfirmed or outdated.
	CodePreconditionFailed = errcode.PreconditionFailed
)

// Codes of transaction states other than committed.
const (
	// CodeAborted reports a logged decision to abort.
	CodeAborted = errcode.Aborted
	// CodeIDReused reports that the transaction id was decided for different writes.
	CodeIDReused = errcode.IDReused
	// CodeOutcomeUnknown reports that the transaction may have committed, or may still commit.
	CodeOutcomeUnknown = errcode.OutcomeUnknown
	// CodeOutcomeExpired reports that the outcome is past retention and the id cannot run again.
	CodeOutcomeExpired = errcode.OutcomeExpired
)

// CodeInternal reports a defect or an I/O failure. A commit never returns it.
const CodeInternal = errcode.Internal

// Targets for errors.Is. Each matches the errors with its Code. ErrConflict, ErrSnapshotTooOld and
// ErrUploadExpired also match an abort with that reason.
var (
	ErrInvalidArgument  error = sentinel(CodeInvalidArgument)
	ErrNotFound         error = sentinel(CodeNotFound)
	ErrAlreadyExists    error = sentinel(CodeAlreadyExists)
	ErrTooLarge         error = sentinel(CodeTooLarge)
	ErrChecksumMismatch error = sentinel(CodeChecksumMismatch)
	ErrSnapshotTooOld   error = sentinel(CodeSnapshotTooOld)
	ErrUploadExpired    error = sentinel(CodeUploadExpired)
	ErrJournalTruncated error = sentinel(CodeJournalTruncated)
	ErrUnavailable      error = sentinel(CodeUnavailable)
	ErrIndexUnavailable error = sentinel(CodeIndexUnavailable)
	ErrOverloaded       error = sentinel(CodeOverloaded)
	ErrNoSpace          error = sentinel(CodeNoSpace)
	ErrQuotaExceeded    error = sentinel(CodeQuotaExceeded)
	ErrUnauthenticated  error = sentinel(CodeUnauthenticated)
	ErrPermissionDenied error = sentinel(CodePermissionDenied)
	ErrAborted          error = sentinel(CodeAborted)
	ErrConflict         error = sentinel(ReasonConflict)
	ErrIDReused         error = sentinel(CodeIDReused)
	ErrOutcomeUnknown   error = sentinel(CodeOutcomeUnknown)
	ErrOutcomeExpired   error = sentinel(CodeOutcomeExpired)

	ErrPreconditionFailed error = sentinel(CodePreconditionFailed)
)

// sentinel is a Code or the reason of an abort.
type sentinel string

func (s sentinel) Error() string { return string(s) }

// Error is the type of the errors of this package. It wraps the error of a context that ended and
// the error of a caller's io.Reader.
type Error struct {
	Code    Code
	Message string
	// OldestVersion is the oldest usable version for CodeSnapshotTooOld and CodeJournalTruncated, or 0.
	OldestVersion Version
	// ID and Snapshot identify a transaction whose commit was requested. After CodeOutcomeUnknown,
	// pass them to Client.ResolveOutcome.
	ID       string
	Snapshot Version
	// Outcome is the logged decision of ID, if one is known. It is always set for CodeAborted and
	// CodeIDReused.
	Outcome *Outcome
	// ConflictKey, or else ConflictRange, is the read that another transaction overwrote. Both are
	// unset if the abort was decided for an earlier request with the same id.
	ConflictKey   string
	ConflictRange *Range

	cause error
	// isCongested is routing.Options.IsCongested of the call that failed.
	isCongested bool
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// Unwrap returns the error of the context or the io.Reader that caused e, or nil.
func (e *Error) Unwrap() error { return e.cause }

// Is reports whether target is one of this package's Err values and matches e.
func (e *Error) Is(target error) bool {
	name, isSentinel := target.(sentinel)
	if !isSentinel {
		return false
	}
	return name == sentinel(e.Code) || e.Code == CodeAborted && e.Outcome != nil && name == sentinel(e.Outcome.Reason)
}

// isCongestionError reports whether err is a timeout that an overload may have caused.
func isCongestionError(err error) bool {
	failure, isOwn := errors.AsType[*Error](err)
	return isOwn && failure.isCongested
}

func isOverloadError(err error) bool { return errors.Is(err, ErrOverloaded) || isCongestionError(err) }

func newError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// newContextError reports that ctx has ended.
func newContextError(ctx context.Context) *Error {
	return &Error{Code: CodeUnavailable, Message: ctx.Err().Error(), cause: ctx.Err()}
}

func newClientClosedError() *Error { return convertError(routing.ErrClosed) }

// convertError returns a new Error with the content of err, which must not be nil.
func convertError(err error) *Error {
	if original, ok := errors.AsType[*Error](err); ok {
		converted := *original
		return &converted
	}
	coded := errcode.From(err)
	converted := &Error{Code: coded.Code, Message: coded.Message, OldestVersion: coded.OldestVersion}
	if coded.IsLasting {
		converted.cause = coded
	}
	return converted
}
