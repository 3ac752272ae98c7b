package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
)

func (inv *invocation) newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, the load and how many failures the cluster tolerates now",
		Args:  expectArguments(),
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, _ []string) error {
		status, err := client.GetClusterStatus(ctx)
		if err != nil {
			return explainMissingLeader(ctx, client, err)
		}
		load, err := client.GetClusterLoad(ctx)
		if err != nil {
			status.Notices = append(status.Notices, fmt.Sprintf("the load is unknown: %v", err))
		}
		if inv.isJSON {
			return inv.printJSON(struct {
				*quire.ClusterStatus
				Load *quire.ClusterLoad `json:"load"`
			}{status, load})
		}
		return printStatus(inv.stdout, status, cmp.Or(load, &quire.ClusterLoad{}))
	})
	return command
}

func printStatus(writer io.Writer, status *quire.ClusterStatus, load *quire.ClusterLoad) error {
	health := "healthy"
	if !status.Healthy {
		health = "not healthy"
	}
	if slices.ContainsFunc(status.Nodes, func(node quire.NodeStatus) bool { return node.SlowReason != "" }) {
		health += ", with a slow node"
	}
	unit := "node"
	if slices.ContainsFunc(status.Nodes, func(node quire.NodeStatus) bool { return node.Host != status.Nodes[0].Host }) {
		unit = "host"
	}
	tolerance := "the loss of " + formatCount(status.ToleratedFailures, unit)
	if status.ToleratedFailures < 0 {
		tolerance = "nothing; some data or commits are unavailable"
	}
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Cluster:\t%s (%s)\n", status.ClusterID, health)
	fmt.Fprintf(table, "Version:\t%d\n", status.Version)
	fmt.Fprintf(table, "Cluster version:\t%d\n", status.ClusterVersion)
	fmt.Fprintf(table, "Leader:\tnode %d\n", status.Leader)
	fmt.Fprintf(table, "Fault tolerance:\t%d\n", status.FaultTolerance)
	fmt.Fprintf(table, "Tolerates now:\t%s\n", tolerance)
	fmt.Fprintf(table, "Shards:\t%d (%d degraded)\n", status.ShardCount, status.Repair.DegradedShardCount)
	fmt.Fprintf(table, "Stripes:\t%d (the largest has %d KiB)\n", status.StripeCount, status.LargestStripeBytes>>10)
	fmt.Fprintf(table, "Blob groups:\t%d (%d degraded)\n", status.BlobGroupCount, status.Repair.DegradedBlobGroupCount)
	if coding := status.Coding; coding.BodyBytes > 0 {
		fmt.Fprintf(table, "Large bodies:\t%d MiB, %d%% erasure-coded, %.2f stored bytes for each byte\n",
			max(coding.BodyBytes>>20, 1), int(math.Round(100*float64(coding.CodedBytes)/float64(coding.BodyBytes))), float64(coding.StoredBytes)/float64(coding.BodyBytes))
	}
	fmt.Fprintf(table, "Index partitions:\t%d\n", status.IndexPartitionCount)
	fmt.Fprintf(table, "Moves in progress:\t%d\n", status.Repair.MoveCount)
	if byteCount := status.Repair.RemainingBodyBytes; byteCount > 0 {
		fmt.Fprintf(table, "Left to move:\tabout %d MiB of bodies\n", max(byteCount>>20, 1))
	}
	for _, problem := range status.Problems {
		fmt.Fprintf(table, "Problem:\t%s\n", escapeText(problem))
	}
	for _, notice := range status.Notices {
		fmt.Fprintf(table, "Notice:\t%s\n", escapeText(notice))
	}
	printTurnWaitNotices(table, status.Nodes, load.Folders)
	fmt.Fprintln(table, "\nID\tENDPOINT\tSTATE\tHOST\tZONE\tAPPLIED\tVOTER-LAG\tREPLICA-LAG\tLATENCY-MS\tRTT-MS\tSYNC-MS\tCPU\tDISK-USED\tSHARDS\tGROUPS\tROLES\tRELEASE")
	for _, node := range status.Nodes {
		if node.SlowReason != "" {
			node.State += ",slow"
		}
		diskUsedPercent := 100 * float64(node.DiskTotalBytes-node.DiskFreeBytes) / float64(max(node.DiskTotalBytes, 1))
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%d\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.0f%%\t%.0f%%\t%d\t%d\t%s\t%s\n", node.ID, escapeText(node.Endpoint), node.State,
			escapeText(node.Host), escapeText(node.Zone), node.AppliedVersion, node.VoterLagCommits, node.ReplicaLagCommits,
			load.Nodes[node.ID].MeanLatencyMs, node.RoundTripMs, node.SyncLatencyMs, 100*node.CPUUtilization, diskUsedPercent,
			node.ShardCount, node.BlobGroupCount, strings.Join(node.Roles, ","), escapeText(node.Release))
	}
	printPrefixLoads(table, "TENANT", load.Tenants)
	printPrefixLoads(table, "FOLDER", load.Folders)
	return table.Flush()
}
