package cli

import (
	"context"
	"io"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/tools/cli/filetree"
	"github.com/palisade-docs/quire/internal/tools/clientflags"
	"github.com/palisade-docs/quire/internal/tools/commandline"
)

// invocation is the state of one Run.
type invocation struct {
	stdin          io.Reader
	stdout, stderr io.Writer

	// clientFlagSet holds --json and the connection flags, which every client command shares.
	clientFlagSet *pflag.FlagSet
	connection    *clientflags.Flags
	isJSON        bool

	// hasStarted is false until a command's RunE begins. Any earlier error is a usage error.
	hasStarted bool
	// hasUsedStdout is set by a command whose output a JSON error object must not follow.
	hasUsedStdout bool
}

// NewSignalContext returns a context that the first SIGINT or SIGTERM cancels. A second signal
// ends the process at once.
func NewSignalContext() context.Context {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	return ctx
}

// Run executes the command line args, without the program name, and returns the exit code.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	inv := &invocation{stdin: stdin, stdout: stdout, stderr: stderr}
	root := inv.newRootCommand()
	commandline.GuardCommands(root, args)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	if !inv.hasStarted {
		// Parsing stops at the first bad argument, which may precede --json.
		inv.isJSON = hasJSONFlag(args)
		err = &usageError{err}
	}
	return inv.reportFailure(command, err)
}

func (inv *invocation) newRootCommand() *cobra.Command {
	inv.clientFlagSet = pflag.NewFlagSet("client", pflag.ContinueOnError)
	inv.connection = clientflags.Register(inv.clientFlagSet)
	inv.clientFlagSet.BoolVar(&inv.isJSON, "json", false, "print one JSON object on standard output")

	root := &cobra.Command{
		Use:   "quire",
		Short: "A replicated object store with multi-key transactions",
		Long: `Quire is a replicated object store with strictly serializable multi-key transactions.

Start with "quire demo", or run "quire dev" and use the client commands in another terminal.

Exit codes: 0 success; 1 any other error; 2 usage; 3 aborted; 4 refused, with no effect;
5 outcome unknown or expired.`,
		Version:       describeBuild().Release,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetOut(inv.stdout)
	root.SetErr(inv.stderr)
	// The root declares the client flags too, so that they may precede the command name.
	root.Flags().AddFlagSet(inv.clientFlagSet)
	addCommandGroup(root, "Objects and transactions",
		inv.newPutCommand(), inv.newGetCommand(), inv.newStatCommand(), inv.newListCommand(),
		inv.newRemoveCommand(), inv.newMoveCommand(), inv.newCopyCommand(),
		inv.newImportCommand(), inv.newExportCommand(), inv.newTransactionCommand(), inv.newOutcomeCommand())
	addCommandGroup(root, "Search and changes", inv.newSearchCommand(), inv.newWatchCommand(), inv.newIndexCommand())
	addCommandGroup(root, "History",
		inv.newRetentionCommand(), inv.newVersionsCommand(), inv.newChangesCommand(), inv.newAuditCommand(), inv.newRevertCommand(), inv.newPurgeCommand())
	addCommandGroup(root, "Backups", inv.newBackupCommand(), inv.newRestoreCommand())
	addCommandGroup(root, "Clusters",
		inv.newDemoCommand(), inv.newDevCommand(), inv.newServerCommand(), inv.newExtractorCommand(), inv.newClusterCommand(), inv.newTokenCommand(), inv.newUsageCommand(), inv.newQuotaCommand())
	root.AddCommand(inv.newVersionCommand())
	inv.registerCompletions(root)
	guardEmptyValues(root)
	inv.trackStart(root)
	return root
}

func addCommandGroup(parent *cobra.Command, title string, commands ...*cobra.Command) {
	parent.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		parent.AddCommand(command)
	}
}

// trackStart makes every command in the tree set hasStarted.
func (inv *invocation) trackStart(command *cobra.Command) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, args []string) error {
			inv.hasStarted = true
			return run(command, args)
		}
	}
	for _, child := range command.Commands() {
		inv.trackStart(child)
	}
}

// setClientAction adds the client flags to command, and makes it call action with a connection.
// Usage checks belong in PreRunE, so that they do not depend on a reachable cluster.
func (inv *invocation) setClientAction(command *cobra.Command, action func(ctx context.Context, client *quire.Client, args []string) error) {
	command.Flags().AddFlagSet(inv.clientFlagSet)
	command.RunE = func(command *cobra.Command, args []string) error {
		config, err := inv.connection.BuildConfig()
		if err != nil {
			return err
		}
		client, err := quire.Connect(api.WithHiddenWrites(command.Context()), config)
		if err != nil {
			return err
		}
		defer client.Close()
		return action(command.Context(), client, args)
	}
}

// expectArguments returns a validator that requires one positional argument for each name.
func expectArguments(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		if len(args) < len(names) {
			return newUsageError("missing %s", strings.Join(names[len(args):], " and "))
		}
		if len(args) > len(names) {
			return newUsageError("unexpected argument %q", args[len(names)])
		}
		return nil
	}
}

func hasJSONFlag(args []string) bool {
	if end := slices.Index(args, "--"); end >= 0 {
		args = args[:end]
	}
	return slices.ContainsFunc(args, func(argument string) bool {
		value, hasValue := strings.CutPrefix(argument, "--json=")
		isTrue, _ := strconv.ParseBool(value)
		return argument == "--json" || hasValue && isTrue
	})
}

// openStdin returns standard input as a reader whose Read returns when ctx ends. A blocked read of
// a terminal or pipe cannot be canceled, so the copying goroutine may outlive the command.
func (inv *invocation) openStdin(ctx context.Context) io.ReadCloser {
	reader, writer := io.Pipe()
	stop := context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		defer stop()
		_, err := io.Copy(writer, filetree.DetectModification(ctx, inv.stdin))
		writer.CloseWithError(err)
	}()
	return reader
}
