package command

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/palisade-docs/quire/internal/tools/workload"
)

func (i *invocation) newNeighborCommand() *cobra.Command {
	schedule := workload.GetDefaultRunOptions().Neighbor
	command := &cobra.Command{
		Use:   "neighbor",
		Short: "Run the neighbor of \"run --scenario neighbor --external-neighbor\" until interrupted",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return i.runWithBackend(command.Context(), schedule.Validate(), func(backend workload.Backend) error {
				neighbor, err := workload.OpenNeighbor(command.Context(), backend)
				if err != nil {
					return err
				}
				fmt.Fprintln(i.stderr, "ready")
				report, err := workload.RunNeighbor(command.Context(), neighbor, schedule)
				if err != nil {
					return err
				}
				return i.printResult(report, true, func(output io.Writer) { printNeighborReport(output, report) })
			})
		},
	}
	registerNeighborFlags(command.Flags(), &schedule)
	return command
}

func registerNeighborFlags(flags *pflag.FlagSet, schedule *workload.NeighborSchedule) {
	flags.StringSliceVar(&schedule.Kinds, "neighbor", schedule.Kinds, "neighbor: its `KINDS` of load, one in each period")
	flags.DurationVar(&schedule.Period, "neighbor-period", schedule.Period, "neighbor: it is active for half of each period")
}

func printNeighborReport(output io.Writer, report workload.NeighborReport) {
	for _, kind := range slices.Sorted(maps.Keys(report)) {
		counts := report[kind]
		line := fmt.Sprintf("neighbor %s: %.1f/s, %d failed %s", kind, float64(counts.SucceededCount)/counts.ActiveSeconds, counts.FailedCount, counts.FirstError)
		fmt.Fprintln(output, strings.TrimSpace(line))
	}
}
