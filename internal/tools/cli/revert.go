package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/cli/filetree"
)

// largeRevertCommands are api.LargeRevertSteps as commands.
const largeRevertCommands = "1. `quire revert DIRECTORY -r --batched --at T --into COPY`, with an empty COPY outside DIRECTORY; " +
	"2. `quire rm DIRECTORY -r --batched`; 3. `quire mv COPY DIRECTORY -r --batched`. Repeat each command until it succeeds, and never after the next has begun"

func (inv *invocation) newRevertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revert KEY --at T",
		Short: "Make an object, or a directory, as it was at an earlier version or time",
		Long: `Make KEY as it was at T, in a new commit that copies no body. What did not exist at T is deleted.

With --recursive, KEY names a directory, with or without a final "/". With --into, the old objects are
written to another directory instead, where nothing is replaced or deleted.

For more than 100,000 changed keys: ` + largeRevertCommands + ".",
		Example: "  quire revert acme/inbox --recursive --at 2027-01-09T07:30:00Z\n  quire revert acme/a.txt --at 1042 --into acme/restored",
		Args:    expectArguments("KEY"),
	}
	var at pointFlag
	command.Flags().Var(&at, "at", "the version, or RFC 3339 time, `T` to return to")
	isRecursive := command.Flags().BoolP("recursive", "r", false, "revert every key under the directory KEY, in one transaction")
	isBatched := command.Flags().Bool("batched", false, "with --into, use as many transactions as the directory needs")
	into := command.Flags().String("into", "", "write to the directory `PREFIX`, and leave KEY as it is")
	command.PreRunE = func(*cobra.Command, []string) error {
		if err := at.requireValue("--at"); err != nil || !*isBatched || *into != "" {
			return err
		}
		return newUsageError("--batched needs --into, because an interrupted revert in place could leave objects with neither their old nor their new body. Omit --batched, or: %s", largeRevertCommands)
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		source, fileName, revert, resolveTime := args[0], args[0][strings.LastIndexByte(args[0], '/')+1:], client.Revert, client.ResolveKeyTime
		if *isRecursive {
			source, fileName, revert, resolveTime = filetree.NormalizePrefix(source), "", client.RevertPrefix, client.ResolveTime
		} else if err := at.advanceToRetainedVersion(ctx, client, source); err != nil {
			return err
		}
		var options []quire.RevertOption
		if command.Flags().Changed("into") {
			options = append(options, quire.RevertInto(filetree.NormalizePrefix(*into)+fileName))
		}
		if *isBatched {
			options = append(options, quire.RevertInBatches())
		}
		version, err := at.resolveVersion(ctx, resolveTime, source)
		if err != nil {
			return err
		}
		switch result, err := revert(ctx, source, version, options...); {
		case err == nil:
			return inv.printResult(result, "Reverted to %s at version %d: %d written, %d deleted",
				formatCount(result.ObjectCount, "object"), result.Version, result.WrittenCount, result.DeletedCount)
		case result.Version != 0:
			return &annotatedError{error: err, hint: "Some batches have committed. Run the same command again to finish it.", hasManyRequests: true}
		case errors.Is(err, quire.ErrTooLarge) && *into == "":
			return addHint(err, "For a large directory: "+largeRevertCommands+".")
		case errors.Is(err, quire.ErrTooLarge) && !*isBatched:
			return addHint(err, "Add --batched to revert in several transactions.")
		case errors.Is(err, quire.ErrNotFound) && !*isRecursive:
			return addHint(err, "For a directory, add --recursive.")
		default:
			return err
		}
	})
	return command
}
