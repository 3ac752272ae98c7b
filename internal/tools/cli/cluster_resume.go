package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
)

func (inv *invocation) newResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resume",
		Short: "Elect a leader without lost voters, and keep every commit that a reachable node has",
		Long: `Elect a leader without lost voters, and keep every commit that a reachable node has.

After a restart, a voter cannot tell its disk from an older copy of that disk. This command states that the
remaining voters run on their current disks. It refuses if a reachable node has seen a commit that they lack.
The version jumps, indexes are rebuilt, and uploads must start again. With a leader, it changes nothing.

Nodes that do not answer cannot be compared. Make sure that each is stopped, and name it in --stopped.`,
		Args: expectArguments(),
	}
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation")
	stoppedEndpoints := addStoppedFlag(command)
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, _ []string) error {
		plan, err := client.PlanRecovery(ctx)
		if err != nil {
			return err
		}
		if plan.ResumeObstacle == "" {
			if err := checkStoppedEndpoints(plan, *stoppedEndpoints); err != nil {
				return err
			}
			fmt.Fprintf(inv.stderr, "%s\nThe cluster would resume without voters %v, from log index %d. No reachable node has seen a later commit.\n",
				escapeMessage(describeVoters(plan)), plan.MissingVoters, plan.RetainedLogIndex)
			fmt.Fprintln(inv.stderr, "Confirm that no remaining voter was started on an older copy of its disk.")
			if !*isConfirmed && !inv.askForConfirmation(ctx) {
				return addHint(errcode.New(errcode.InvalidArgument, "the command was not confirmed, and nothing has changed"), `Type "yes", or pass --yes.`)
			}
		}
		if err := client.ResumeCluster(ctx, plan, *stoppedEndpoints...); err != nil {
			return err
		}
		status, err := client.GetClusterStatus(ctx)
		if err != nil {
			return explainMissingLeader(ctx, client, err)
		}
		plan.Leader = status.Leader
		return inv.printResult(plan, "Node %d is the leader at version %d.", status.Leader, status.Version)
	})
	return command
}
