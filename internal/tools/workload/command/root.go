package command

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/logging"
	"github.com/palisade-docs/quire/internal/tools/commandline"
	"github.com/palisade-docs/quire/internal/tools/workload"
)

// Exit codes of Run.
const (
	exitSuccess = 0
	exitFailure = 1
	exitUsage   = 2
)

// ErrUsage marks an error of Program.Connect as an invalid flag value.
var ErrUsage = errors.New("usage")

// errAuditFailed follows a report that has already been printed.
var errAuditFailed = errors.New("the audit failed; see audit_problems")

// Program binds the commands to one kind of store.
type Program struct {
	Name string
	// RegisterFlags adds the store's connection flags.
	RegisterFlags func(flags *pflag.FlagSet)
	// Connect returns the backend and the function that closes it.
	Connect func(ctx context.Context) (workload.Backend, func() error, error)
}

// invocation is one execution of a Program.
type invocation struct {
	Program
	stdout, stderr io.Writer
	isJSON         bool
	// isValidated is set once the arguments are known to be valid. Earlier errors are usage errors.
	isValidated bool
}

// RunProcess calls Run with the arguments, streams and signals of this process, and exits.
func (p Program) RunProcess() {
	logging.HandleBrokenPipes()
	stopTuning := heapsize.StartTuning()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A second signal ends the process without waiting for the operations in flight.
	context.AfterFunc(ctx, stop)
	exitCode := p.Run(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stopTuning()
	os.Exit(exitCode)
}

// Run executes the command in arguments and returns the exit code.
func (p Program) Run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	i := &invocation{Program: p, stdout: stdout, stderr: stderr}
	root := &cobra.Command{Use: p.Name, Short: "Load, run and audit the standard benchmark", SilenceUsage: true, SilenceErrors: true}
	root.CompletionOptions.DisableDefaultCmd = true
	root.PersistentFlags().BoolVar(&i.isJSON, "json", false, "print one JSON object")
	p.RegisterFlags(root.PersistentFlags())
	root.AddCommand(i.newLoadCommand(), i.newWaitCommand(), i.newRunCommand(), i.newCapacityCommand(), i.newAuditCommand(), i.newMergeCommand(), i.newAgentCommand(), i.newSampleCommand(), i.newNeighborCommand())
	commandline.GuardCommands(root, arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)

	executed, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	exitCode, errorCode, hint := exitFailure, "failed", ""
	if !i.isValidated || errors.Is(err, ErrUsage) {
		exitCode, errorCode, hint = exitUsage, "usage", fmt.Sprintf("Run '%s --help' for usage.\n", executed.CommandPath())
	}
	fmt.Fprintf(stderr, "%s: %v\n%s", p.Name, err, hint)
	if i.isJSON && !errors.Is(err, errAuditFailed) {
		_ = i.printJSON(map[string]any{"error": map[string]string{"code": errorCode, "message": err.Error()}}) // The exit code reports the failure.
	}
	return exitCode
}

// runWithBackend returns validationErr if there is one, and otherwise calls action on a new connection.
func (i *invocation) runWithBackend(ctx context.Context, validationErr error, action func(workload.Backend) error) error {
	if validationErr != nil {
		return validationErr
	}
	i.isValidated = true
	backend, closeBackend, err := i.Connect(ctx)
	if err != nil {
		return err
	}
	defer closeBackend() //nolint:errcheck // The result is complete before the connection closes.
	return action(backend)
}

// printResult prints result as JSON or with printText, and fails if isAuditOK is false.
func (i *invocation) printResult(result any, isAuditOK bool, printText func(io.Writer)) error {
	if !i.isJSON {
		printText(i.stdout)
	} else if err := i.printJSON(result); err != nil {
		return err
	}
	if !isAuditOK {
		return errAuditFailed
	}
	return nil
}

func (i *invocation) printJSON(value any) error {
	encoder := json.NewEncoder(i.stdout)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

func registerPartFlag(flags *pflag.FlagSet, part *workload.Part) {
	flags.Func("part", "do share `I/N` of the work, with I from 1 to N (default 1/1)", func(text string) (err error) {
		*part, err = workload.ParsePart(text)
		return err
	})
}
