package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/cli/filetree"
)

func (inv *invocation) newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import DIRECTORY PREFIX",
		Short: "Store every file under a directory",
		Long: `Store each regular file DIRECTORY/path under the key PREFIX/path.

An import is many transactions. Run it again to resume: a file whose size and SHA-256 match its
object is not sent again. Symbolic links and special files are skipped with a warning. An unreadable
file, or a name that is not a valid key, stops the import before it writes anything.`,
		Example: "  quire import ~/documents acme/documents",
		Args:    expectArguments("DIRECTORY", "PREFIX"),
	}
	registerWholeStoreFlag(command, "PREFIX")
	options := registerTreeFlags(command)
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		display := inv.startTreeProgress(options)
		summary, err := filetree.Import(ctx, client, args[0], args[1], *options)
		display.Stop()
		if err != nil {
			return annotateImportError(err)
		}
		if summary.ObjectCount+summary.SkippedCount == 0 {
			fmt.Fprintf(inv.stderr, "warning: %q contains no files\n", args[0])
		}
		return inv.printResult(summary, "Imported %s (%s) through version %d; %d unchanged, %d skipped",
			formatCount(summary.ObjectCount, "object"), formatBytes(summary.ByteCount), summary.Version, summary.UnchangedCount, summary.SkippedCount)
	})
	return command
}

func annotateImportError(err error) error {
	switch {
	case errors.Is(err, filetree.ErrIncomplete):
	case errors.Is(err, syscall.ENOTDIR):
		return addHint(err, "Use `quire put KEY FILE` for one file.")
	case errors.Is(err, fs.ErrNotExist):
		return addHint(err, "The local directory comes first: `quire import DIRECTORY PREFIX`.")
	}
	return annotateTreeError(err)
}
