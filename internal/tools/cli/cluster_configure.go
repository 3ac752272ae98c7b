package cli

import (
	"context"
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
)

func (inv *invocation) newConfigureCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "configure",
		Short: "Change the fault tolerance and the settings of a running cluster",
		Long: `Change the fault tolerance and the settings of a running cluster, and print the result.
A setting without a flag stays as it is. The outcome retention is at least 30m.`,
		Example: "  quire cluster configure --fault-tolerance 2 --repair-delay 5m",
		Args:    expectArguments(),
	}
	var options quire.ConfigureOptions
	flags := registerInitFlags(command.Flags())
	command.Flags().BoolVar(&options.UseDefaultFaultTolerance, "default-fault-tolerance", false, "let the fault tolerance follow the node count again (up to 9 nodes)")
	command.MarkFlagsMutuallyExclusive("fault-tolerance", "default-fault-tolerance")
	codingDelay := command.Flags().Duration("coding-delay", 0, "erasure-code large bodies from this age, a `DURATION` such as 1h; experimental (default: off)")
	disablesCoding := command.Flags().Bool("no-coding", false, "turn erasure coding off, and restore the replicas")
	command.MarkFlagsMutuallyExclusive("coding-delay", "no-coding")
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		if hasDelay := command.Flags().Changed("coding-delay"); hasDelay && *codingDelay < time.Second {
			return newUsageError("invalid value for --coding-delay: %s is below 1s; --no-coding turns coding off", *codingDelay)
		} else if hasDelay || *disablesCoding {
			options.CodingDelay = codingDelay
		}
		options.InitOptions, err = flags.buildOptions()
		return err
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, _ []string) error {
		result, err := client.ConfigureCluster(ctx, options)
		if err != nil {
			return addRepeatHint(err)
		}
		if inv.isJSON {
			return inv.printJSON(result)
		}
		settings, table := result.Settings, tabwriter.NewWriter(inv.stdout, 0, 0, 2, ' ', 0)
		printDuration := func(name string, milliseconds uint64) {
			fmt.Fprintf(table, "%s\t%v\n", name, time.Duration(milliseconds)*time.Millisecond)
		}
		fmt.Fprintf(table, "fault-tolerance\t%d\n", result.TargetFaultTolerance)
		printDuration("conflict-window", settings.ConflictWindowMs)
		printDuration("read-window", settings.ReadWindowMs)
		printDuration("outcome-retention", settings.OutcomeRetentionMs)
		printDuration("journal-retention", settings.JournalRetentionMs)
		printDuration("upload-lease", settings.UploadLeaseMs)
		printDuration("repair-delay", settings.RepairDelayMs)
		if result.CodingDelayMs != 0 {
			printDuration("coding-delay", result.CodingDelayMs)
		}
		fmt.Fprintf(table, "max-shard-bytes\t%d\nmax-index-partition-objects\t%d\n", settings.MaxShardBytes, settings.MaxIndexPartitionObjects)
		return table.Flush()
	})
	return command
}
