package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/logging"
	"github.com/palisade-docs/quire/internal/base/tracing/otlp"
	"github.com/palisade-docs/quire/internal/cluster/membership"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/tools/clientflags"
)

type serverFlags struct {
	config         node.Config
	clusterKeyFile string
	logLevel       slog.Level
	logFormat      string
	processorLimit int
	memoryMiB      uint32
}

const (
	minMemoryMiB = 512
	// bootIDPath exists only on Linux. Without it, the advertised address alone identifies a host.
	bootIDPath = "/proc/sys/kernel/random/boot_id"
	// sharedMemoryDirectory outlasts the process, and is part of no disk image.
	sharedMemoryDirectory = "/dev/shm"
)

func (inv *invocation) newServerCommand() *cobra.Command {
	var flags serverFlags
	command := &cobra.Command{
		Use:   "server --data-dir DIR",
		Short: "Run one node",
		Long: `Run one node until SIGINT or SIGTERM.

A node with an empty data directory waits for "quire cluster init", or joins as a new member once
a --join node belongs to a cluster. Listening beyond loopback requires --cluster-key.
/metrics and /debug/pprof/ are served on the same port.`,
		Example: "  quire server --data-dir /var/lib/quire --listen 0.0.0.0:7400 --advertise a.example:7400 \\\n" +
			"    --join b.example:7400,c.example:7400 --cluster-key cluster.key",
		Args: expectArguments(),
		RunE: func(command *cobra.Command, _ []string) error { return inv.runServer(command.Context(), flags) },
	}
	set := command.Flags()
	set.StringVar(&flags.config.DataDirectory, "data-dir", "", "`DIR` that holds this node's data (required)")
	set.StringVar(&flags.config.ListenAddress, "listen", clientflags.DefaultEndpoint, "`HOST:PORT` to listen on")
	set.StringVar(&flags.config.AdvertiseAddress, "advertise", "", "`HOST:PORT` that clients and other nodes dial (default: --listen)")
	set.StringSliceVar(&flags.config.Seeds, "join", nil, "other nodes of the cluster, `HOST:PORT[,...]`")
	set.StringVar(&flags.config.Host, "host", "", "`NAME` of this machine; copies are placed on distinct hosts (default: one host for each running kernel)")
	set.StringVar(&flags.config.Zone, "zone", "", "`NAME` of this machine's zone; copies are spread over zones")
	set.StringVar(&flags.config.Role, "role", "", "restrict the node to one `ROLE`: voter, gateway or storage (default: any)")
	set.StringVar(&flags.clusterKeyFile, "cluster-key", "", "`FILE` from \"quire cluster keygen\"; enables TLS and authentication (default $QUIRE_CLUSTER_KEY)")
	set.TextVar(&flags.logLevel, "log-level", slog.LevelInfo, "lowest `LEVEL` to log: debug, info, warn or error")
	set.StringVar(&flags.logFormat, "log-format", "text", "log `FORMAT`: text or json")
	set.IntVar(&flags.processorLimit, "max-procs", 0, "run Go code on at most `N` processors at once (default: GOMAXPROCS)")
	set.Uint32Var(&flags.memoryMiB, "memory-mib", 0, "size budgets and the heap for `N` MiB of memory (default: the cgroup's limit or the machine's memory)")
	return command
}

func (inv *invocation) runServer(ctx context.Context, flags serverFlags) error {
	config, err := inv.buildNodeConfig(flags)
	if err != nil {
		return err
	}
	log, err := inv.startLog(flags.logFormat, flags.logLevel)
	if err != nil {
		return err
	}
	defer log.Close()
	config.Logger, config.GetDroppedLogCount = log.GetLogger(), log.GetDroppedCount
	tracer, stopTracer := otlp.StartTracer("quire", config.Logger)
	defer stopTracer()
	config.Tracer = tracer
	if flags.processorLimit > 0 {
		runtime.GOMAXPROCS(flags.processorLimit)
	}
	lifetime.RandomizeTickPhase()
	heapsize.SetMemoryLimit(int64(flags.memoryMiB) << 20)
	defer heapsize.StartTuning()()
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	if bootID, err := os.ReadFile(bootIDPath); err == nil {
		config.BootID = strings.TrimSpace(string(bootID))
	}
	if config.SessionDirectory, err = makeSessionDirectory(sharedMemoryDirectory); err != nil {
		config.Logger.Warn("a voter keeps no session record here, so its restart needs a leader or all other voters", "error", err)
	}
	config.ExtractorCommand = []string{executable, extractorCommandName}
	for err = runNode(ctx, config); errors.Is(err, membership.ErrRestartRequired); err = runNode(ctx, config) {
		config.Logger.Warn("restarting", "cause", err)
	}
	if err != nil {
		config.Logger.Error("node failed", "error", err)
		return exitError(exitFailure)
	}
	config.Logger.Info("stopped")
	return nil
}

// runNode returns when ctx has ended or the node has failed.
func runNode(ctx context.Context, config node.Config) error {
	server, err := node.Start(config)
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		config.Logger.Info("stopping", "cause", context.Cause(ctx))
		return server.Shutdown()
	case <-server.Done():
		return errors.Join(server.Err(), server.Close())
	}
}

func (inv *invocation) buildNodeConfig(flags serverFlags) (node.Config, error) {
	config := flags.config
	if config.DataDirectory == "" {
		return config, newUsageError("missing --data-dir")
	}
	if _, _, err := net.SplitHostPort(config.ListenAddress); err != nil {
		return config, newUsageError("invalid value for --listen: %q is not HOST:PORT", config.ListenAddress)
	}
	if err := placement.ValidateRole(config.Role); err != nil {
		return config, newUsageError("invalid value for --role: %s", errcode.From(err).Message)
	}
	if flags.memoryMiB != 0 && flags.memoryMiB < minMemoryMiB {
		return config, newUsageError("invalid value for --memory-mib: %d is below the minimum of %d", flags.memoryMiB, minMemoryMiB)
	}
	if flags.processorLimit < 0 {
		return config, newUsageError("invalid value for --max-procs: %d is negative", flags.processorLimit)
	}
	var err error
	if config.AdvertiseAddress != "" {
		if _, err = clientflags.ParseEndpoints("--advertise", []string{config.AdvertiseAddress}); err != nil {
			return config, err
		}
	}
	if len(config.Seeds) > 0 {
		if config.Seeds, err = clientflags.ParseEndpoints("--join", config.Seeds); err != nil {
			return config, err
		}
	}
	if keyFile := cmp.Or(flags.clusterKeyFile, os.Getenv("QUIRE_CLUSTER_KEY")); keyFile != "" {
		err = configureClusterKeys(&config, keyFile)
	}
	return config, err
}

func configureClusterKeys(config *node.Config, path string) error {
	keys, err := clientflags.ReadClusterKeys(path)
	if err != nil {
		return err
	}
	config.ClusterKey = keys[0]
	config.ReadClusterKeys = func() (auth.ClusterKeys, error) { return clientflags.ReadClusterKeys(path) }
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		// A pipe can be read only once.
		config.ReadClusterKeys = func() (auth.ClusterKeys, error) { return keys, nil }
	}
	return nil
}

func (inv *invocation) startLog(format string, level slog.Level) (*logging.Writer, error) {
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		return logging.StartWriter(inv.stderr, func(writer io.Writer) slog.Handler { return slog.NewTextHandler(writer, options) }), nil
	case "json":
		return logging.StartWriter(inv.stderr, func(writer io.Writer) slog.Handler { return slog.NewJSONHandler(writer, options) }), nil
	}
	return nil, newUsageError("invalid value for --log-format: %q is not text or json", format)
}
