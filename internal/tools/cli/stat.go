package cli

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
)

func (inv *invocation) newStatCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "stat KEY",
		Short: "Show an object's size, SHA-256, version and metadata",
		Args:  expectArguments("KEY"),
	}
	at := registerAtFlag(command)
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		snapshot, err := openSnapshotForKey(ctx, client, *at, args[0])
		if err != nil {
			return err
		}
		defer snapshot.Close()
		info, err := snapshot.Stat(ctx, args[0])
		if err != nil {
			return explainAbsentKey(ctx, snapshot, args[0], err)
		}
		if inv.isJSON {
			return inv.printJSON(newObjectJSON(info))
		}
		return printObjectInfo(inv.stdout, info)
	})
	return command
}

func printObjectInfo(writer io.Writer, info quire.ObjectInfo) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Key:\t%s\n", escapeText(info.Key))
	fmt.Fprintf(table, "Size:\t%d\n", info.Size)
	fmt.Fprintf(table, "SHA-256:\t%x\n", info.SHA256)
	fmt.Fprintf(table, "Version:\t%d\n", info.Version)
	fmt.Fprintf(table, "Content type:\t%s\n", escapeText(info.ContentType))
	for _, name := range slices.Sorted(maps.Keys(info.Metadata)) {
		fmt.Fprintf(table, "Metadata:\t%s=%s\n", escapeText(name), escapeText(info.Metadata[name]))
	}
	return table.Flush()
}
