package command

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/history"
	"github.com/palisade-docs/quire/internal/tools/clientflags"
	"github.com/palisade-docs/quire/internal/tools/commandline"
)

// Exit codes.
const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
)

// result is the output of every subcommand.
type result struct {
	IsPassed bool `json:"passed"`
	// Error is any failure other than a violation, such as commits that did not resume.
	Error string `json:"error,omitempty"`
	// HistoryFile is empty if the history was deleted.
	HistoryFile string `json:"history_file,omitempty"`
	// Seed is a string in JSON, whose numbers have only 53 bits in many readers.
	Seed   uint64              `json:"seed,omitempty,string"`
	Faults []chaos.FaultResult `json:"faults,omitempty"`
	*history.Report
}

// invocation is the state of one call of Run.
type invocation struct {
	stderr io.Writer
	isJSON bool
	// result is nil until a subcommand has accepted its arguments. Any earlier error is a usage error.
	result *result
}

// Run executes the command line args, without the program name, and returns the exit code.
func Run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	inv := &invocation{stderr: stderr}
	root := &cobra.Command{
		Use: "quire-chaos", Short: "Run clients against a Quire cluster under faults, and check their history",
		SilenceErrors: true, SilenceUsage: true, CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.PersistentFlags().BoolVar(&inv.isJSON, "json", false, "print the result as one JSON object")
	root.AddCommand(inv.newRunCommand(), inv.newRecordCommand(), inv.newCheckCommand())
	commandline.GuardCommands(root, args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	command, err := root.ExecuteContextC(ctx)
	switch {
	case err != nil && (inv.result == nil || errors.Is(err, clientflags.ErrInvalidValue)):
		fmt.Fprintf(stderr, "quire-chaos: %v\nRun '%s --help' for usage.\n", err, command.CommandPath())
		return exitUsage
	case inv.result == nil:
		return exitSuccess
	default:
		return inv.printResult(stdout, err)
	}
}

func (inv *invocation) printResult(stdout io.Writer, err error) (exitCode int) {
	result := inv.result
	if result.IsPassed = err == nil && result.ViolationCount == 0; err != nil {
		result.Error = err.Error()
		fmt.Fprintf(inv.stderr, "quire-chaos: %v\n", err)
	}
	var printErr error
	if inv.isJSON {
		printErr = json.NewEncoder(stdout).Encode(result)
	} else if result.Report != nil {
		_, printErr = fmt.Fprint(stdout, result.Report)
	}
	if !result.IsPassed || printErr != nil {
		return exitFailure
	}
	return exitSuccess
}

func (inv *invocation) newCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check FILE", Short: "Check a recorded history", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			inv.result = &result{HistoryFile: args[0]}
			return inv.checkHistory()
		},
	}
}

// checkHistory sets inv.result.Report.
func (inv *invocation) checkHistory() error {
	file, err := os.Open(inv.result.HistoryFile)
	if err != nil {
		return err
	}
	defer file.Close()
	if inv.result.Report, err = history.Check(file); err != nil {
		return fmt.Errorf("history %s: %w", file.Name(), err)
	}
	return nil
}
