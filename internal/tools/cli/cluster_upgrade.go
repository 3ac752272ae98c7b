package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
)

func (inv *invocation) newFinalizeUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize-upgrade",
		Short: "Activate the formats of the release that all nodes run",
		Long: `Activate the formats of the release that all nodes run.

Until then, any node can go back to the previous release. Afterwards that release refuses to start on
the data directories. Every node must be up. The command is safe to repeat.`,
		Args: expectArguments(),
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, _ []string) error {
		clusterVersion, err := client.FinalizeUpgrade(ctx)
		if err != nil {
			return addRepeatHint(err)
		}
		return inv.printResult(map[string]int{"cluster_version": clusterVersion}, "The cluster version is %d.", clusterVersion)
	})
	return command
}
