package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/cli/filetree"
)

func TestUnknownOutcomeNamesTheResolveCommand(t *testing.T) {
	t.Parallel()
	unknown := &quire.Error{Code: quire.CodeOutcomeUnknown, Message: "no reply", ID: "it's mine", Snapshot: 7}
	result := describeFailure(fmt.Errorf("%w: %w", context.Canceled, unknown))
	requireEqual(t, "exit code", result.exitCode, 5)
	requireEqual(t, "message", result.Message, "context canceled: no reply")
	requireContains(t, result.Hint, `quire outcome 'it'\''s mine' --resolve --snapshot 7`)
}

func TestIncompleteTransferIsNotReportedAsHavingNoEffect(t *testing.T) {
	t.Parallel()
	refusal := &quire.Error{Code: quire.CodeNoSpace, Message: "the disk is full"}
	requireEqual(t, "exit code", describeFailure(annotateTreeError(refusal)).exitCode, 4)
	result := describeFailure(annotateTreeError(fmt.Errorf("%w: %w", filetree.ErrIncomplete, refusal)))
	requireEqual(t, "exit code", result.exitCode, 1)
	requireEqual(t, "code", result.Code, quire.CodeNoSpace)
}

func TestInterruptWhileReadingStandardInputCommitsNothing(t *testing.T) {
	t.Parallel()
	ctx, interrupt := context.WithCancel(t.Context())
	stdin, stdinWriter := io.Pipe()
	defer stdinWriter.Close()
	go func() {
		defer interrupt()
		fmt.Fprint(stdinWriter, "the first part") // Returns once the command has read it.
	}()
	var stdout, stderr bytes.Buffer
	exitCode := Run(ctx, []string{"put", getNamespace(t), "-", "--json"}, stdin, &stdout, &stderr)
	commandResult{t: t, exitCode: exitCode, stdout: stdout.String(), stderr: stderr.String()}.requireError(1, "interrupted")
	runCommand(t, "stat", getNamespace(t), "--json").requireError(4, "not_found")
}
