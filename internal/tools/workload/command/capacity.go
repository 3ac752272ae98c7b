package command

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire/internal/tools/workload"
)

func (i *invocation) newCapacityCommand() *cobra.Command {
	options := workload.CapacityOptions{Run: workload.GetDefaultRunOptions(), OnTrial: func(trial *workload.Report) {
		fmt.Fprintf(i.stderr, "%.0f/s for %.0f s: committed %.0f/s, p99 %v ms, lag growing %t, sustained %t\n",
			trial.OfferedRate, trial.DurationSeconds, trial.CommittedPerSecond, trial.P99, trial.IsLagGrowing, trial.IsSustained)
	}}
	options.Run.Duration, options.Run.Warmup = 3*time.Minute, 5*time.Second
	command := &cobra.Command{
		Use:     "capacity",
		Short:   "Search for the highest rate with no growing lag and a p99 within the larger of 25 ms and 15 round trips",
		Example: "  " + i.Name + " capacity --start-rate 10000 --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			applyScenarioDefaults(command.Flags(), &options.Run)
			return i.runWithBackend(command.Context(), options.Validate(), func(backend workload.Backend) error {
				report, err := workload.FindCapacity(command.Context(), backend, options)
				if err != nil {
					return err
				}
				return i.printResult(report, report.AuditOK, func(output io.Writer) {
					printReport(output, report.Trials[len(report.Trials)-1])
					fmt.Fprintf(output, "\ncapacity: %.0f/s\n", report.Capacity)
				})
			})
		},
	}
	flags := command.Flags()
	flags.Float64Var(&options.Run.Rate, "start-rate", 4000, "first rate to try")
	flags.DurationVar(&options.TrialDuration, "trial-duration", 15*time.Second, "length of the runs that bracket the capacity; --duration confirms it")
	flags.Float64Var(&options.Precision, "precision", 0.05, "relative width of the final bracket")
	registerWorkloadFlags(flags, &options.Run)
	return command
}
