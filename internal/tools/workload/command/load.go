package command

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
)

func (i *invocation) newLoadCommand() *cobra.Command {
	options := workload.LoadOptions{Parameters: namespace.Parameters{FormatVersion: namespace.FormatVersion}, Part: workload.Part{Count: 1}}
	command := &cobra.Command{
		Use:     "load",
		Short:   "Write the benchmark's namespace into an empty store",
		Example: "  " + i.Name + " load --objects 2000000 --seed 1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return i.runWithBackend(command.Context(), options.Validate(), func(backend workload.Backend) error {
				report, err := workload.Load(command.Context(), backend, options)
				if err != nil {
					return err
				}
				return i.printResult(report, true, func(output io.Writer) { printLoadReport(output, report) })
			})
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.Parameters.ObjectCount, "objects", 100_000, "number of notes")
	flags.Uint64Var(&options.Parameters.Seed, "seed", 1, "seed of the names and the text")
	flags.IntVar(&options.Parameters.ObjectBytes, "object-size", namespace.DefaultObjectBytes, "`BYTES` per note")
	flags.IntVar(&options.Parameters.ManifestBytes, "manifest-size", namespace.DefaultManifestBytes, "`BYTES` per manifest")
	flags.IntVar(&options.Concurrency, "concurrency", 32, "transactions in flight")
	flags.BoolVar(&options.SkipsIndexWait, "skip-index-wait", false, "return after the last write; the wait command then waits for the indexes")
	registerPartFlag(flags, &options.Part)
	return command
}

func printLoadReport(output io.Writer, report *workload.LoadReport) {
	fmt.Fprintf(output, "namespace: %d objects of %d bytes in %d folders of %d tenants\n",
		report.ObjectCount, report.ObjectBytes, report.FolderCount, report.TenantCount)
	if report.WrittenCount == 0 {
		fmt.Fprintf(output, "part %s has nothing left to write\n", report.Part)
		return
	}
	fmt.Fprintf(output, "part %s wrote %d objects in %.1f s (%.0f/s), and waited %.1f s for the indexes\n",
		report.Part, report.WrittenCount, report.DurationSeconds, report.ObjectsPerSecond, report.IndexWaitSeconds)
}

func (i *invocation) newWaitCommand() *cobra.Command {
	var rebalanceTimeout time.Duration
	command := &cobra.Command{
		Use:   "wait",
		Short: "Wait until the indexes cover every earlier commit and are rebalanced",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return i.runWithBackend(command.Context(), nil, func(backend workload.Backend) error {
				report, err := workload.WaitForIndexes(command.Context(), backend, rebalanceTimeout)
				if err != nil {
					return err
				}
				return i.printResult(report, true, func(output io.Writer) {
					fmt.Fprintf(output, "half of %d partitions had caught up after %.0f s, 90%% after %.0f s and all after %.0f s; rebalanced after %s\n",
						report.PartitionCount, report.HalfSeconds, report.NinetySeconds, report.LastSeconds, formatOptional("%.0f s", report.RebalancedSeconds))
				})
			})
		},
	}
	command.Flags().DurationVar(&rebalanceTimeout, "rebalance-timeout", time.Minute, "longest wait for the rebalancing, after the indexes have caught up")
	return command
}
