package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func (inv *invocation) newPurgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "purge PREFIX",
		Short: "Erase the history under a prefix",
		Long: `Erase every replaced or deleted object whose key starts with PREFIX. Current objects and the retention stay.
If PREFIX has no current object, its unfinished S3 uploads are erased too.

Earlier states of PREFIX, and of the directories around it as a whole, can no longer be listed or reverted.`,
		Example: "  quire purge acme/users/1042/",
		Args:    expectArguments("PREFIX"),
	}
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation")
	shouldWait := command.Flags().Bool("wait", false, "return only once every node has erased the bytes from its files")
	isPartialNameAllowed := command.Flags().Bool("allow-partial-name", false, "accept a PREFIX without a final /: acme then also covers acme-2/a")
	isWholeStoreAllowed := registerWholeStoreFlag(command, "PREFIX")
	command.PreRunE = func(_ *cobra.Command, args []string) error {
		if keyspace.GetFolder(args[0]) != args[0] && !*isPartialNameAllowed {
			return newUsageError(`PREFIX %q does not end with "/", so it also matches longer names; add the "/", or --allow-partial-name`, args[0])
		}
		return nil
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		if err := inv.confirmErasure(ctx, *isConfirmed, fmt.Sprintf("This erases every replaced or deleted object whose key starts with %q.", args[0])); err != nil {
			return err
		}
		options := listWholeStoreOptions(*isWholeStoreAllowed)
		if *isPartialNameAllowed {
			options = append(options, quire.AllowPartialName())
		}
		version, err := client.Purge(ctx, args[0], options...)
		if err != nil {
			return err
		}
		if !*shouldWait {
			return inv.printResult(versionJSON{version}, "Purged at version %d", version)
		}
		printProgress := func(waitingFor string) {
			command.PrintErrf("Purged at version %d; the erasure waits for %s\n", version, waitingFor)
		}
		if err := client.WaitForErasure(ctx, printProgress); err != nil {
			return fmt.Errorf("purged at version %d, but the erasure is not confirmed: %w", version, err)
		}
		return inv.printResult(versionJSON{version}, "Purged at version %d, and erased on every node", version)
	})
	return command
}
