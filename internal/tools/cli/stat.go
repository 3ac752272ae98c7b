package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
)

// textStatusWait is how long stat waits for the text index to reach the version of the object.
const textStatusWait = time.Second

func (inv *invocation) newStatCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "stat KEY",
		Short: "Show an object's size, SHA-256, version, metadata and text index status",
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
		object := newObjectJSON(info)
		if !command.Flags().Changed("at") {
			object.TextIndex = describeTextStatus(ctx, client, info)
		}
		if inv.isJSON {
			return inv.printJSON(object)
		}
		return printObjectInfo(inv.stdout, info, object.TextIndex)
	})
	return command
}

// describeTextStatus returns a quire.TextStatus, "pending" or "unknown", since stat must work without the indexes.
func describeTextStatus(ctx context.Context, client *quire.Client, info quire.ObjectInfo) string {
	ctx, cancel := context.WithTimeout(ctx, 2*textStatusWait)
	defer cancel()
	switch status, err := client.GetTextStatus(ctx, info.Key, quire.WithMinVersion(info.Version), quire.WithMaxWait(textStatusWait)); {
	case err == nil:
		return string(status)
	case errors.Is(err, quire.ErrIndexUnavailable):
		return "pending"
	}
	return "unknown"
}

func printObjectInfo(writer io.Writer, info quire.ObjectInfo, textStatus string) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Key:\t%s\n", escapeText(info.Key))
	fmt.Fprintf(table, "Size:\t%d\n", info.Size)
	fmt.Fprintf(table, "SHA-256:\t%x\n", info.SHA256)
	fmt.Fprintf(table, "Version:\t%d\n", info.Version)
	fmt.Fprintf(table, "Content type:\t%s\n", escapeText(info.ContentType))
	if textStatus != "" {
		fmt.Fprintf(table, "Text index:\t%s\n", escapeText(textStatus))
	}
	for _, name := range slices.Sorted(maps.Keys(info.Metadata)) {
		fmt.Fprintf(table, "Metadata:\t%s=%s\n", escapeText(name), escapeText(info.Metadata[name]))
	}
	return table.Flush()
}
