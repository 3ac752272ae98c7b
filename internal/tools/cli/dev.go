package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire/internal/base/logging"
	"github.com/palisade-docs/quire/internal/tools/console"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

const (
	defaultDevPort = 7400
	// maxPrintedNodeCount limits the table of nodes; cluster.json lists them all.
	maxPrintedNodeCount = 12
	// suggestedEndpointCount lets the printed QUIRE_ENDPOINT work after a node has been killed.
	suggestedEndpointCount = 3
)

func (inv *invocation) newDevCommand() *cobra.Command {
	options := devcluster.Options{Progress: inv.stderr}
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster until interrupted",
		Long: `Run each node as a child process on loopback, without TLS or credentials, until interrupted.

An existing DIR is reused with its node count, ports and settings. A killed node stays down.
Once the cluster accepts commits, DIR/cluster.json lists each node's id, pid, endpoint, data
directory, and the command that starts it again.`,
		Args: expectArguments(),
	}
	set := command.Flags()
	set.IntVar(&options.NodeCount, "nodes", devcluster.DefaultNodeCount, fmt.Sprintf("run `N` nodes, 1 to %d", devcluster.MaxNodeCount))
	set.StringVar(&options.Directory, "dir", "quire-data", "`DIR` for data and logs")
	set.IntVar(&options.DefaultBasePort, "port", defaultDevPort, "`PORT` of the first node; 0 picks free ports")
	settings := registerInitFlags(set)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.NodeCount < 1 || options.NodeCount > devcluster.MaxNodeCount {
			return newUsageError("invalid value for --nodes: %d is outside 1 to %d", options.NodeCount, devcluster.MaxNodeCount)
		}
		// Only an explicit flag can contradict an existing cluster.
		if !set.Changed("nodes") {
			options.NodeCount = 0
		}
		if set.Changed("port") {
			options.BasePort = options.DefaultBasePort
		}
		var err error
		if options.Init, err = settings.buildOptions(); err != nil {
			return err
		}
		return inv.runDev(command.Context(), options)
	}
	return command
}

func (inv *invocation) runDev(ctx context.Context, options devcluster.Options) error {
	logging.HandleBrokenPipes()
	var err error
	if options.Binary, err = os.Executable(); err != nil {
		return err
	}
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	inv.printDevCluster(cluster.GetNodes(), filepath.Join(options.Directory, devcluster.ClusterFileName))
	<-ctx.Done()
	if err := cluster.Close(); err != nil {
		return err
	}
	fmt.Fprintf(inv.stderr, "Stopped. The data stays in %s\n", options.Directory)
	return nil
}

func (inv *invocation) printDevCluster(nodes []devcluster.NodeInfo, clusterFile string) {
	table := tabwriter.NewWriter(inv.stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tENDPOINT\tPID\tLOG")
	for _, node := range nodes[:min(len(nodes), maxPrintedNodeCount)] {
		fmt.Fprintf(table, "%d\t%s\t%d\t%s\n", node.ID, node.Endpoint, node.PID, node.LogFile)
	}
	table.Flush()
	if len(nodes) > maxPrintedNodeCount {
		fmt.Fprintf(inv.stdout, "... and %d more\n", len(nodes)-maxPrintedNodeCount)
	}
	fmt.Fprintf(inv.stdout, "\nConsole: http://%s%s\n", nodes[0].Endpoint, console.Path)
	fmt.Fprintf(inv.stdout, "\nThe cluster accepts commits; %s lists its nodes. Ctrl-C stops it. In another terminal:\n\n", clusterFile)
	var endpoints []string
	for _, node := range nodes[:min(len(nodes), suggestedEndpointCount)] {
		endpoints = append(endpoints, node.Endpoint)
	}
	fmt.Fprintf(inv.stdout, "  export QUIRE_ENDPOINT=%s\n", strings.Join(endpoints, ","))
	fmt.Fprint(inv.stdout, "  echo hello | quire put docs/hello.txt -\n  quire ls docs/\n")
}
