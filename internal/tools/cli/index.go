package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
)

func (inv *invocation) newIndexCommand() *cobra.Command {
	return inv.newParentCommand("index", "Inspect, drop or rebuild the search indexes",
		inv.newIndexSubcommand("status", "Show each partition's generations, their stamps and their lag", nil, ""),
		inv.newIndexSubcommand("drop", "Delete all indexes, which then rebuild by themselves", (*quire.Client).DropIndexes,
			"Dropped the indexes. Searches wait until they are rebuilt; `quire index status` shows the progress."),
		inv.newIndexSubcommand("rebuild", "Build all indexes again while the old ones go on answering", (*quire.Client).RebuildIndexes,
			"Started the rebuild; `quire index status` shows the progress."))
}

// newIndexSubcommand returns a command that performs action, if there is one, and prints the status.
func (inv *invocation) newIndexSubcommand(name, summary string, action func(*quire.Client, context.Context) error, confirmation string) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: expectArguments()}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, _ []string) error {
		if action != nil {
			if err := action(client, ctx); err != nil {
				return &annotatedError{error: err, hint: "Some partitions may have been affected. It is safe to repeat the command.", hasManyRequests: true}
			}
			if !inv.isJSON {
				return inv.printResult(nil, "%s", confirmation)
			}
		}
		status, err := client.GetIndexStatus(ctx)
		switch {
		case err != nil && action != nil:
			return &annotatedError{error: err, hint: confirmation, hasManyRequests: true}
		case err != nil:
			return err
		case inv.isJSON:
			return inv.printJSON(status)
		}
		return printIndexStatus(inv.stdout, status)
	})
	return command
}

func printIndexStatus(writer io.Writer, status *quire.IndexStatus) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Store version: %d\n\nPARTITION\tFIRST KEY\tBUILDER\tSTANDBY\tOBJECTS\tTOKENIZED\tMEMORY\tDISK\tRECOVERY\tSTATE\n", status.Version)
	for _, partition := range status.Partitions {
		state := partition.State
		if progress := partition.Progress; progress != nil {
			state += fmt.Sprintf(": %d of %d", progress.DoneCount, progress.TotalCount)
			if remaining := time.Duration(progress.RemainingMs) * time.Millisecond; remaining > 0 {
				state += fmt.Sprintf(", about %v left", remaining.Round(time.Second))
			}
		}
		firstKey := fmt.Sprintf("%q", partition.Start)
		if partition.IsRangeHidden {
			firstKey = "hidden"
		}
		figures := fmt.Sprintf("%d\t%d\t%s\t%s", partition.ObjectCount, partition.TokenizedCount, formatBytes(int64(partition.MemoryBytes)), formatBytes(int64(partition.DiskBytes)))
		if partition.State == "unreachable" || partition.State == "loading" {
			figures = "-\t-\t-\t-"
		}
		fmt.Fprintf(table, "%d\t%s\t%d\t%d\t%s\t%s\t%s\n", partition.ID, firstKey, partition.Builder, partition.Standby, figures, partition.LastRecovery, state)
	}
	fmt.Fprintln(table, "\nPARTITION\tINDEX\tGENERATION\tVERSIONS\tLAG\tSTAMP (SHARD@NODE:VERSION)")
	for _, partition := range status.Partitions {
		fmt.Fprintf(table, "%d\tpath\t%s\n", partition.ID, formatGeneration(partition.Path))
		fmt.Fprintf(table, "%d\ttext\t%s\n", partition.ID, formatGeneration(partition.Text))
	}
	return table.Flush()
}

func formatGeneration(generation *quire.GenerationStatus) string {
	if generation == nil {
		return "none\t-\t-\t-"
	}
	// A partition of a large cluster overlaps hundreds of shards. The JSON output has all of them.
	const maxPrintedStampCount = 4
	stamps := make([]string, min(len(generation.Stamp), maxPrintedStampCount))
	for index, stamp := range generation.Stamp[:len(stamps)] {
		stamps[index] = fmt.Sprintf("%d@%d:%d", stamp.Shard, stamp.Node, stamp.Through)
	}
	if omittedCount := len(generation.Stamp) - len(stamps); omittedCount > 0 {
		stamps = append(stamps, fmt.Sprintf("and %d more", omittedCount))
	}
	return fmt.Sprintf("%d\t%d-%d\t%d ms\t%s", generation.Number, generation.From, generation.Through, generation.LagMs, strings.Join(stamps, " "))
}
