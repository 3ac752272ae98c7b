package command

import (
	"context"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/palisade-docs/quire/internal/tools/commandline"
	"github.com/palisade-docs/quire/internal/tools/workload"
)

func (i *invocation) newRunCommand() *cobra.Command {
	options := workload.GetDefaultRunOptions()
	command := &cobra.Command{
		Use:   "run",
		Short: "Run the workload and audit the store",
		Example: "  " + i.Name + " run --mix transactions --rate 5000 --duration 1m --seed 2 --json\n" +
			"  " + i.Name + " run --clients 1024 --folder-rate-cap 0 --duration 30s",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			applyScenarioDefaults(command.Flags(), &options)
			return i.runWithBackend(command.Context(), options.Validate(), func(backend workload.Backend) error {
				report, err := workload.Run(command.Context(), backend, options)
				if err != nil {
					return err
				}
				return i.printResult(report, report.AuditOK, func(output io.Writer) { printReport(output, report) })
			})
		},
	}
	flags := command.Flags()
	flags.Float64Var(&options.Rate, "rate", 0, "open loop: folder transactions per second, over all parts")
	flags.IntVar(&options.ClientCount, "clients", 0, "closed loop: number of clients, over all parts")
	flags.DurationVar(&options.OverloadDuration, "overload-duration", options.OverloadDuration, "overload: length of the burst")
	registerPartFlag(flags, &options.Part)
	flags.BoolVar(&options.SharesFolders, "shared-folders", false, "every part transacts on every folder; needs --part and --start-at")
	flags.Func("start-at", "begin the warmup at this `TIME`, in Unix seconds or RFC 3339, to align the parts; with -, print \"ready\" on standard error and read it from standard input", func(text string) (err error) {
		if text == "-" {
			options.ReadStartTime = func(ctx context.Context) (time.Time, error) {
				startTime, err := i.readStartTime(ctx, command.InOrStdin())
				if measuredFrom := startTime.Add(options.Warmup); err == nil {
					fmt.Fprintln(i.stderr, "measuring", measuredFrom.Unix(), measuredFrom.Add(options.Duration).Unix())
				}
				return startTime, err
			}
			return nil
		}
		options.StartAt, err = parseTime(text)
		return err
	})
	registerWorkloadFlags(flags, &options)
	return command
}

// registerWorkloadFlags adds the flags that run and capacity share, with the defaults in options.
func registerWorkloadFlags(flags *pflag.FlagSet, options *workload.RunOptions) {
	flags.StringVar(&options.Mix, "mix", options.Mix, "transactions or peak")
	flags.StringVar(&options.Scenario, "scenario", "", "large-bodies, old-snapshots, hot-folder, hot-tenant, neighbor or overload")
	flags.StringVar(&options.Tree, "tree", "", "move the files of the imported tree under `PREFIX` instead of the loaded namespace; this rearranges and renames them")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the traffic")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "length of the measured interval")
	flags.DurationVar(&options.Warmup, "warmup", options.Warmup, "unmeasured traffic before the measured interval (old-snapshots: default --snapshot-age)")
	flags.Float64Var(&options.Skew.FolderRateCap, "folder-rate-cap", options.Skew.FolderRateCap, "transactions per second on one folder; 0 is no cap")
	flags.Float64Var(&options.Skew.Exponent, "folder-skew", options.Skew.Exponent, "Zipf exponent of the folders; 0 is uniform")
	flags.Float64Var(&options.Skew.HotTenantShare, "hot-tenant-share", options.Skew.HotTenantShare, "fraction of the transactions that go to three tenants")
	flags.IntVar(&options.MaxInFlight, "max-in-flight", options.MaxInFlight, "open loop: limit of concurrent operations")
	flags.DurationVar(&options.OperationTimeout, "operation-timeout", options.OperationTimeout, "an operation fails this long after its scheduled arrival")
	flags.IntVar(&options.ImmediateRetryCount, "immediate-retries", 0, "repeat a failed operation at once, with a new timeout, up to this many times")
	flags.DurationVar(&options.LatencyLimit, "latency-limit", options.LatencyLimit, "p99 up to which a rate is sustained")
	flags.Float64Var(&options.TraceShare, "trace-share", 0, "fraction of the transactions whose time is attributed to stages and nodes")
	flags.DurationVar(&options.AuditTimeout, "audit-timeout", options.AuditTimeout, "the audit fails if it takes longer")
	flags.Func("agent", "report the host whose agent is at `ROLE=HOST:PORT`; repeat for each host (default: this machine)", func(text string) error {
		role, address, _ := strings.Cut(text, "=")
		if _, _, err := net.SplitHostPort(address); err != nil || role == "" || role == workload.RoleTotal {
			return fmt.Errorf("expected ROLE=HOST:PORT, with a role other than %q", workload.RoleTotal)
		}
		options.Agents = append(options.Agents, workload.Agent{Role: role, Address: address})
		return nil
	})
	commandline.AllowRepetition(flags.Lookup("agent"))
	flags.BoolVar(&options.IncludesTimeline, "timeline", false, "also report each second")
	registerNeighborFlags(flags, &options.Neighbor)
	flags.BoolVar(&options.IsNeighborExternal, "external-neighbor", false, "neighbor: the neighbor command runs it, with the same kinds and period")
	flags.Int64Var(&options.LargeBodyBytes, "large-body-size", options.LargeBodyBytes, "large-bodies: `BYTES` per large body")
	flags.DurationVar(&options.SnapshotAge, "snapshot-age", options.SnapshotAge, "old-snapshots: age of the old snapshots")
	flags.Float64Var(&options.HotFolderRate, "hot-folder-rate", options.HotFolderRate, "hot-folder: transactions per second offered to the folder")
}

func applyScenarioDefaults(flags *pflag.FlagSet, options *workload.RunOptions) {
	if options.Scenario == workload.ScenarioOldSnapshots && !flags.Changed("warmup") {
		options.Warmup = options.SnapshotAge
	}
}

// readStartTime reads one line of input. If ctx ends first, the read lasts until the process exits.
func (i *invocation) readStartTime(ctx context.Context, input io.Reader) (time.Time, error) {
	fmt.Fprintln(i.stderr, "ready")
	var text string
	readErr := make(chan error, 1)
	go func() {
		_, err := fmt.Fscanln(input, &text)
		readErr <- err
	}()
	select {
	case <-ctx.Done():
		return time.Time{}, ctx.Err()
	case err := <-readErr:
		if err != nil {
			return time.Time{}, err
		}
		return parseTime(text)
	}
}

func parseTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	return time.Parse(time.RFC3339, text)
}
