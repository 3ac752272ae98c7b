package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// initFlags holds the settings of a cluster, for `cluster init`, `cluster configure` and `dev`.
type initFlags struct {
	set            *pflag.FlagSet
	faultTolerance int
	options        quire.InitOptions
	windows        []windowFlag
}

type windowFlag struct {
	name      string
	value     *time.Duration
	defaultMs uint64
	usage     string
}

func registerInitFlags(set *pflag.FlagSet) *initFlags {
	flags := &initFlags{set: set}
	set.IntVar(&flags.faultTolerance, "fault-tolerance", 0, "survive the destruction of any `F` nodes (default up to 9 nodes: any minority)")
	defaults, options := topology.NewDefaultSettings(), &flags.options
	flags.windows = []windowFlag{
		{"conflict-window", &options.ConflictWindow, defaults.ConflictWindowMs, "oldest snapshot, as a `DURATION`, from which a transaction can commit"},
		{"read-window", &options.ReadWindow, defaults.ReadWindowMs, "oldest unpinned snapshot, as a `DURATION`, that can be read"},
		{"outcome-retention", &options.OutcomeRetention, defaults.OutcomeRetentionMs, "`DURATION` for which the outcomes of generated ids are kept"},
		{"journal-retention", &options.JournalRetention, defaults.JournalRetentionMs, "`DURATION` for which change journals are kept"},
		{"upload-lease", &options.UploadLease, defaults.UploadLeaseMs, "`DURATION` after which an upload that is not renewed expires"},
		{"repair-delay", &options.RepairDelay, defaults.RepairDelayMs, "`DURATION` for which a node may be down before its data moves to other nodes"},
	}
	set.Uint64Var(&options.MaxShardBytes, "max-shard-bytes", 0, fmt.Sprintf("cut every stripe of about this many `BYTES` (default %d)", defaults.MaxShardBytes))
	set.Uint64Var(&options.MaxIndexPartitionObjects, "max-index-partition-objects", 0,
		fmt.Sprintf("split every index partition above this `COUNT` of objects (default %d)", defaults.MaxIndexPartitionObjects))
	for _, window := range flags.windows {
		set.DurationVar(window.value, window.name, time.Duration(window.defaultMs)*time.Millisecond, window.usage)
	}
	return flags
}

// buildOptions leaves the settings without a flag unset, so that the server chooses them.
func (f *initFlags) buildOptions() (quire.InitOptions, error) {
	for _, window := range f.windows {
		if !f.set.Changed(window.name) {
			*window.value = 0
		} else if *window.value < time.Millisecond {
			return f.options, newUsageError("invalid value for --%s: %s is below 1ms", window.name, *window.value)
		}
	}
	if f.faultTolerance < 0 {
		return f.options, newUsageError("invalid value for --fault-tolerance: %d is negative", f.faultTolerance)
	}
	if f.set.Changed("fault-tolerance") {
		f.options.FaultTolerance = &f.faultTolerance
	}
	return f.options, nil
}

func (inv *invocation) newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --endpoint HOST:PORT,...",
		Short: "Create a cluster from running nodes with empty data directories",
		Long: `Create a cluster from running nodes with empty data directories.
--endpoint lists the advertised address of every first node. Above 9 nodes --fault-tolerance is required.`,
		Example: "  quire cluster init --endpoint a.example:7400,b.example:7400,c.example:7400 --cluster-key cluster.key",
		Args:    expectArguments(),
	}
	flags := registerInitFlags(command.Flags())
	command.Flags().AddFlagSet(inv.clientFlagSet)
	command.RunE = func(command *cobra.Command, _ []string) error { return inv.runInit(command.Context(), flags) }
	return command
}

func (inv *invocation) runInit(ctx context.Context, flags *initFlags) error {
	options, err := flags.buildOptions()
	if err != nil {
		return err
	}
	config, err := inv.connection.BuildConfig()
	if err != nil {
		return err
	}
	result, err := quire.InitCluster(ctx, config, options)
	if err != nil {
		return err
	}
	waitForNodes(ctx, config)
	output := struct {
		ClusterID      string `json:"cluster_id"`
		FaultTolerance int    `json:"fault_tolerance"`
		NodeCount      int    `json:"node_count"`
	}{result.ClusterID, result.FaultTolerance, len(config.Endpoints)}
	return inv.printResult(output, "Created cluster %s with %s and fault tolerance %d",
		output.ClusterID, formatCount(output.NodeCount, "node"), output.FaultTolerance)
}

// waitForNodes returns once each of config.Endpoints has read a snapshot, or after nodeStartTimeout.
// It reports no failure, because the cluster exists in any case.
func waitForNodes(ctx context.Context, config quire.Config) {
	const nodeStartTimeout = 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, nodeStartTimeout)
	defer cancel()
	for _, endpoint := range config.Endpoints {
		config.Endpoints, config.DisableDiscovery = []string{endpoint}, true
		if client, err := quire.Connect(ctx, config); err == nil {
			_, _ = client.Read(ctx, quire.Reads{})
			_ = client.Close()
		}
	}
}
