package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/cli/txnrequest"
)

func (inv *invocation) newTransactionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "txn [FILE]",
		Short: "Commit a JSON transaction request from a file or standard input",
		Long: `Commit a JSON transaction request from FILE or standard input, all or nothing.

The transaction aborts, with exit code 3, if a key in "reads" was written after "snapshot", which is
the "version" that "quire ls --json" printed. "id", "reads" and, without reads, "snapshot" may be
left out. A resend with the same id prints the same outcome.`,
		Example: `  quire txn <<'EOF'
  {"id": "request-8f2c", "snapshot": 1042,
   "reads": [{"prefix": "acme/inbox/"}, {"key": "acme/inbox.manifest"}],
   "writes": [{"op": "move", "from": "acme/inbox/a.txt", "to": "acme/archive/a.txt"},
              {"op": "put", "key": "acme/inbox.manifest", "text": "5 files"},
              {"op": "put", "key": "acme/inbox/b.mp4", "file": "b.mp4"},
              {"op": "delete", "key": "acme/inbox/c.txt"}]}
  EOF`,
		Args: cobra.MaximumNArgs(1),
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		return inv.runTransaction(ctx, client, append(args, "-")[0])
	})
	return command
}

func (inv *invocation) runTransaction(ctx context.Context, client *quire.Client, path string) error {
	if path == "-" && isTerminal(inv.stdin) {
		fmt.Fprintln(inv.stderr, "Reading the request from standard input; Ctrl-D ends it.")
	}
	input, err := inv.openBody(ctx, path)
	if err != nil {
		return err
	}
	defer input.Close()
	request, err := txnrequest.Parse(input)
	if err != nil {
		return err
	}
	result, err := request.Commit(ctx, client)
	if err == nil {
		return inv.printOutcome(quire.Outcome{ID: result.ID, Committed: true, Version: result.Version})
	}
	if clientErr, ok := errors.AsType[*quire.Error](err); ok && errors.Is(err, quire.ErrAborted) && clientErr.Outcome != nil {
		// Only the request that was certified learns the conflicting key, so it is not in the outcome.
		fmt.Fprintf(inv.stderr, "quire txn: %s\nNothing was written. To retry, read again and send a new id and snapshot.\n", escapeMessage(err.Error()))
		return inv.printOutcome(*clientErr.Outcome)
	}
	return err
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}
