package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/tools/clientflags"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

const (
	exitSuccess        = 0
	exitFailure        = 1
	exitUsage          = 2
	exitAborted        = 3
	exitRefused        = 4
	exitOutcomeUnknown = 5
)

// Error codes that only the CLI produces.
const (
	codeUsage       errcode.Code = "usage"
	codeIO          errcode.Code = "io_error"
	codeInterrupted errcode.Code = "interrupted"
	codeFailed      errcode.Code = "failed"
)

// exitCodes maps each error code to its exit code. Any other code exits with exitFailure.
var exitCodes = map[errcode.Code]int{
	codeUsage:                exitUsage,
	errcode.Aborted:          exitAborted,
	errcode.InvalidArgument:  exitRefused,
	errcode.NotFound:         exitRefused,
	errcode.AlreadyExists:    exitRefused,
	errcode.TooLarge:         exitRefused,
	errcode.ChecksumMismatch: exitRefused,
	errcode.SnapshotTooOld:   exitRefused,
	errcode.UploadExpired:    exitRefused,
	errcode.JournalTruncated: exitRefused,
	errcode.Unavailable:      exitRefused,
	errcode.IndexUnavailable: exitRefused,
	errcode.Overloaded:       exitRefused,
	errcode.QuotaExceeded:    exitRefused,
	errcode.NoSpace:          exitRefused,
	errcode.Unauthenticated:  exitRefused,
	errcode.PermissionDenied: exitRefused,
	errcode.UnknownEndpoint:  exitRefused,
	errcode.IDReused:         exitRefused,
	errcode.OutcomeUnknown:   exitOutcomeUnknown,
	errcode.OutcomeExpired:   exitOutcomeUnknown,

	errcode.PreconditionFailed: exitRefused,
}

// defaultHints holds the next step for the codes whose next step is the same in every command.
var defaultHints = map[errcode.Code]string{
	errcode.Unavailable:      "Check that --endpoint lists a running node, and run `quire cluster status`. `quire dev` starts a local cluster.",
	errcode.Unauthenticated:  "Pass --ca-file and --token-file, or --cluster-key.",
	errcode.SnapshotTooOld:   "Use a newer version, or none for the latest. `quire retention set` keeps history, and `quire backup` keeps a version for good.",
	errcode.JournalTruncated: "Run `quire ls` again, and watch --from the version of that listing.",
	errcode.QuotaExceeded:    "Delete objects, or raise the quota. `quire usage PREFIX` shows both.",
	errcode.NoSpace:          "Delete objects or add nodes. `quire cluster status` shows their state.",
	errcode.PermissionDenied: "Use a token whose prefix and rights cover this request; `quire token create` makes one.",
	errcode.UploadExpired:    "Run the command again, which uploads the bodies again.",
	errcode.Overloaded:       "Retry after a pause.",
	errcode.IndexUnavailable: "`quire index status` shows what the indexes are waiting for. --max-wait waits longer.",
	errcode.IDReused:         "Use a new id for different writes.",
	errcode.OutcomeExpired:   "Read the keys that the transaction writes to find out whether it committed.",
}

// exitError ends a command that has already reported its failure with this exit code.
type exitError int

func (e exitError) Error() string { return fmt.Sprintf("exit code %d", int(e)) }

// usageError is an error in the command line.
type usageError struct{ error }

func (e *usageError) Unwrap() error { return e.error }

func newUsageError(format string, arguments ...any) error {
	return &usageError{fmt.Errorf(format, arguments...)}
}

// annotatedError adds what only the failed command knows.
type annotatedError struct {
	error
	// hint is the next step.
	hint string
	// hasManyRequests selects exitFailure. The other exit codes describe the effect of one request,
	// and would be false of the command's other requests.
	hasManyRequests bool
}

func (e *annotatedError) Unwrap() error { return e.error }

func addHint(err error, format string, arguments ...any) error {
	return &annotatedError{error: err, hint: fmt.Sprintf(format, arguments...)}
}

// failure is the `error` object of the JSON output.
type failure struct {
	Code    errcode.Code `json:"code"`
	Message string       `json:"message"`
	Hint    string       `json:"hint,omitempty"`
	// ID and Snapshot are the arguments of `quire outcome --resolve`.
	ID            string `json:"id,omitempty"`
	Snapshot      uint64 `json:"snapshot,omitempty"`
	OldestVersion uint64 `json:"oldest_version,omitempty"`
	// Outcome is the first decision of a reused id.
	Outcome *outcomeJSON `json:"outcome,omitempty"`

	exitCode int
}

func describeFailure(err error) *failure {
	result := &failure{Code: getErrorCode(err), Message: err.Error(), exitCode: exitFailure}
	// The code has its own field, so the one that a typed error prints is removed from the message.
	if coded, ok := errors.AsType[*errcode.Error](err); ok {
		result.Message = strings.Replace(result.Message, coded.Error(), coded.Message, 1)
	}
	result.Hint = defaultHints[result.Code]
	if exitCode, isListed := exitCodes[result.Code]; isListed {
		result.exitCode = exitCode
	}
	if clientErr, ok := errors.AsType[*quire.Error](err); ok {
		result.Message = strings.Replace(result.Message, clientErr.Error(), clientErr.Message, 1)
		result.ID, result.Snapshot, result.OldestVersion = clientErr.ID, clientErr.Snapshot, clientErr.OldestVersion
		if clientErr.Outcome != nil {
			result.Outcome = new(newOutcomeJSON(*clientErr.Outcome))
		}
		if result.Code == errcode.OutcomeUnknown && result.ID != "" && result.Snapshot != 0 {
			result.Hint = fmt.Sprintf("The transaction may have committed. To get a decision, run: quire outcome %s --resolve --snapshot %d",
				quoteForShell(result.ID), result.Snapshot)
		}
	}
	if annotated, ok := errors.AsType[*annotatedError](err); ok {
		result.Hint = annotated.hint
		if annotated.hasManyRequests {
			result.exitCode = exitFailure
		}
	}
	return result
}

func getErrorCode(err error) errcode.Code {
	if _, isUsage := errors.AsType[*usageError](err); isUsage ||
		errors.Is(err, clientflags.ErrInvalidValue) || errors.Is(err, devcluster.ErrInvalidOptions) {
		return codeUsage
	}
	if errors.Is(err, quire.ErrOutcomeUnknown) {
		return errcode.OutcomeUnknown // Also after an interrupt: the commit may have been sent.
	}
	if errors.Is(err, context.Canceled) {
		return codeInterrupted
	}
	if _, ok := errors.AsType[*fs.PathError](err); ok {
		return codeIO // Also if the client has wrapped it while it read a body.
	}
	if clientErr, ok := errors.AsType[*quire.Error](err); ok {
		return clientErr.Code
	}
	if coded, ok := errors.AsType[*errcode.Error](err); ok {
		return coded.Code
	}
	return codeFailed
}

// reportFailure prints err and returns the exit code for it.
func (inv *invocation) reportFailure(command *cobra.Command, err error) int {
	if exitCode, ok := errors.AsType[exitError](err); ok {
		return int(exitCode)
	}
	result := describeFailure(err)
	if result.Code == codeUsage {
		result.Hint = fmt.Sprintf("Run `%s --help` for usage.", command.CommandPath())
	}
	if inv.isJSON && !inv.hasUsedStdout && inv.printJSON(map[string]*failure{"error": result}) == nil {
		return result.exitCode
	}
	message := strings.TrimSpace(result.Message)
	if result.Code != codeUsage && result.Code != codeIO && result.Code != codeFailed {
		message = string(result.Code) + ": " + message
	}
	fmt.Fprintf(inv.stderr, "%s: %s\n", command.CommandPath(), escapeMessage(message))
	if result.Hint != "" {
		fmt.Fprintln(inv.stderr, escapeMessage(result.Hint))
	}
	return result.exitCode
}
