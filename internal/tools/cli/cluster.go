package cli

import (
	"github.com/spf13/cobra"
)

func (inv *invocation) newClusterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cluster",
		Short: "Create, inspect and change a cluster",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return newUsageError("missing subcommand")
		},
	}
	command.Flags().AddFlagSet(inv.clientFlagSet)
	command.AddCommand(inv.newKeygenCommand(), inv.newInitCommand(), inv.newStatusCommand(),
		inv.newConfigureCommand(), inv.newDrainCommand(), inv.newRemoveNodeCommand(), inv.newResumeCommand(), inv.newRecoverCommand(),
		inv.newFinalizeUpgradeCommand(), inv.newRotateKeyCommand())
	return command
}
