package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/cli/filetree"
)

func (inv *invocation) newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export PREFIX DIRECTORY",
		Short: "Write one snapshot of the objects under a prefix to a directory",
		Long: `Write each object PREFIX/path, as of one snapshot, to the file DIRECTORY/path.

An existing file is replaced atomically, and other files stay. Nothing is written outside DIRECTORY.
A key that is not a valid relative path stops the export before it writes anything.`,
		Example: "  quire export acme/documents /tmp/documents",
		Args:    expectArguments("PREFIX", "DIRECTORY"),
	}
	at := registerAtFlag(acceptEmptyArgument(command, "PREFIX"))
	options := registerTreeFlags(command)
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		snapshot, err := openSnapshot(ctx, client, *at, filetree.NormalizePrefix(args[0]))
		if err != nil {
			return err
		}
		defer snapshot.Close()
		display := inv.startTreeProgress(options)
		summary, err := filetree.Export(ctx, snapshot, args[0], args[1], *options)
		display.Stop()
		if err != nil {
			return annotateTreeError(err)
		}
		if summary.ObjectCount+summary.SkippedCount == 0 {
			fmt.Fprintf(inv.stderr, "warning: no key starts with %q\n", filetree.NormalizePrefix(args[0]))
		}
		return inv.printResult(summary, "Exported %s (%s) at version %d; %d skipped",
			formatCount(summary.ObjectCount, "object"), formatBytes(summary.ByteCount), summary.Version, summary.SkippedCount)
	})
	return command
}
