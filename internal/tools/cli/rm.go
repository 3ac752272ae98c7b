package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/cli/filetree"
)

func (inv *invocation) newRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rm KEY",
		Short: "Delete an object, or a directory of objects atomically",
		Long: `Delete an object. Deleting an absent key succeeds.

With --recursive, KEY names a directory: "acme/inbox" and "acme/inbox/" both delete every key
under "acme/inbox/" in one transaction, and neither deletes "acme/inbox.manifest".`,
		Args: expectArguments("KEY"),
	}
	isRecursive := command.Flags().BoolP("recursive", "r", false, "delete every key under the directory KEY")
	isAllConfirmed := registerWholeStoreFlag(command, "KEY")
	ignoresRestore := command.Flags().Bool("ignore-restore", false, "delete also in the range of an unfinished restore")
	isBatched := registerBatchedFlag(command)
	command.PreRunE = func(*cobra.Command, []string) error {
		return checkBatchedFlag(*isBatched, *isRecursive)
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		if *ignoresRestore {
			client.IgnoreRestoreFences()
		}
		prefix := filetree.NormalizePrefix(args[0])
		options := listWholeStoreOptions(*isAllConfirmed)
		if *isBatched {
			return inv.runBatches(ctx, client, prefix, "Deleted", func(onProgress func(quire.TreeResult)) (quire.TreeResult, error) {
				return client.DeletePrefixInBatches(ctx, prefix, onProgress, options...)
			})
		}
		result, err := client.Transact(ctx, func(tx *quire.Tx) error {
			if *isRecursive {
				tx.DeletePrefix(prefix, options...)
			} else {
				// A request that arrives after the command has failed must not delete a newer object.
				tx.DependOnKey(args[0])
				tx.Delete(args[0])
			}
			return nil
		}, quire.LimitRetriesToTimeout())
		if err != nil {
			return suggestBatches(err)
		}
		return inv.printCommit(result)
	})
	return command
}
