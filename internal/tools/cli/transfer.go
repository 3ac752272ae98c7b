package cli

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/tools/cli/filetree"
	"github.com/palisade-docs/quire/internal/tools/cli/txnrequest"
)

// transferMethod is Move, MovePrefix, Copy or CopyPrefix of quire.Tx.
type transferMethod func(tx *quire.Tx, from, to string, options ...quire.TransferOption)

func (inv *invocation) newMoveCommand() *cobra.Command {
	return inv.newTransferCommand("mv", "Move", (*quire.Tx).Move, (*quire.Tx).MovePrefix)
}

func (inv *invocation) newCopyCommand() *cobra.Command {
	return inv.newTransferCommand("cp", "Copy", (*quire.Tx).Copy, (*quire.Tx).CopyPrefix)
}

func (inv *invocation) newTransferCommand(name, verb string, transferKey, transferPrefix transferMethod) *cobra.Command {
	command := &cobra.Command{
		Use:   name + " FROM TO",
		Short: verb + " an object, or a directory of objects atomically",
		Long: verb + ` an object to the key TO, without reading or rewriting its body.

With --recursive, FROM and TO name directories, with or without a final "/". Each key under FROM
goes to the same relative path under TO, all in one transaction.`,
		Args: expectArguments("FROM", "TO"),
	}
	isRecursive := command.Flags().BoolP("recursive", "r", false, strings.ToLower(verb)+" every key under the directory FROM")
	canOverwrite := command.Flags().Bool("overwrite", false, "replace existing objects instead of failing with already_exists")
	isWholeStoreAllowed := registerWholeStoreFlag(command, "TO")
	isMove, isBatched := name == "mv", new(bool)
	if isMove {
		isBatched = registerBatchedFlag(command)
	}
	command.PreRunE = func(_ *cobra.Command, args []string) error {
		return cmp.Or(checkBatchedFlag(*isBatched, *isRecursive), checkTransferArguments(args[0], args[1], *isRecursive))
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		from, to, transfer := args[0], args[1], transferKey
		if *isRecursive {
			from, to, transfer = filetree.NormalizePrefix(from), filetree.NormalizePrefix(to), transferPrefix
		}
		if err := keyspace.ValidateVisibility(to); err != nil {
			return err
		}
		options := listWholeStoreOptions(*isWholeStoreAllowed)
		if *canOverwrite {
			options = append(options, quire.Overwrite())
		}
		if *isBatched {
			return inv.runBatches(ctx, client, from, "Moved", func(onProgress func(quire.TreeResult)) (quire.TreeResult, error) {
				result, err := client.MovePrefixInBatches(ctx, from, to, onProgress, options...)
				if err == nil && result.ObjectCount == 0 {
					err = checkSourceWasEmptied(ctx, client, from, result.Version)
				}
				return result, err
			})
		}
		result, err := txnrequest.RunGuardedTransaction(ctx, client, func(tx *quire.Tx) error {
			transfer(tx, from, to, options...)
			return nil
		})
		switch {
		case errors.Is(err, quire.ErrAlreadyExists):
			return addHint(err, "Add --overwrite to replace it.")
		case errors.Is(err, quire.ErrNotFound) && !*isRecursive:
			return addHint(err, "For a directory, add --recursive.")
		case err != nil && isMove && *isRecursive:
			return suggestBatches(err)
		case err != nil:
			return err
		}
		return inv.printCommit(result)
	})
	return command
}

func checkTransferArguments(from, to string, isRecursive bool) error {
	if !isRecursive && strings.HasSuffix(to, "/") && !strings.HasSuffix(from, "/") {
		fileName := from[strings.LastIndexByte(from, '/')+1:]
		return newUsageError("TO %q ends with a slash; give the whole key, such as %q, or add --recursive", to, to+fileName)
	}
	return nil
}
