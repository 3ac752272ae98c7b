package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
)

func (inv *invocation) newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Force an election that may drop commits, if resume cannot help",
		Long: `Force an election that may drop commits. Try "quire cluster resume" first.

A voter cannot tell its disk from an older copy of that disk. After a restart it therefore waits for a
leader or for all other voters. This command ends that wait. It says what may be lost, and asks first.

Nodes that do not answer may still commit behind a partition. Make sure that each is stopped, and name it in --stopped.`,
		Args: expectArguments(),
	}
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation")
	stoppedEndpoints := addStoppedFlag(command)
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, _ []string) error {
		plan, err := client.PlanRecovery(ctx)
		if err != nil {
			return err
		}
		if plan.Obstacle != "" {
			return errcode.New(errcode.InvalidArgument, "cannot force a recovery: %s", plan.Obstacle)
		}
		if err := checkStoppedEndpoints(plan, *stoppedEndpoints); err != nil {
			return err
		}
		fmt.Fprintf(inv.stderr, "%s\nThe cluster would continue without voters %v, from log index %d.\n"+
			"Acknowledged commits after that index are dropped. There can be some only if a reachable voter\n"+
			"runs on an older copy of its disk, or on a damaged one. If a missing voter can return, start it instead.\n"+
			"A stopped node rejoins when it starts, and moves such commits to its subdirectory dropped-history-*.\n"+
			"A revocation may be dropped too, so all tokens are suspended until every member has rejoined, or you run `quire token confirm`.\n"+
			"All indexes are rebuilt.\n",
			escapeMessage(describeVoters(plan)), plan.MissingVoters, plan.RetainedLogIndex)
		if !*isConfirmed && !inv.askForConfirmation(ctx) {
			return addHint(errcode.New(errcode.InvalidArgument, "the recovery was not confirmed, and nothing has changed"), `Type "yes", or pass --yes.`)
		}
		if err := client.ForceRecovery(ctx, plan, *stoppedEndpoints...); err != nil {
			return addRepeatHint(err)
		}
		status, err := client.GetClusterStatus(ctx)
		if err != nil {
			return &annotatedError{error: err, hint: "The recovery was forced, but there is no leader yet. The voters' logs say why.", hasManyRequests: true}
		}
		plan.Leader = status.Leader
		if silentIDs := listSilentVoters(plan); len(silentIDs) > 0 {
			return inv.printResult(plan, "Node %d is the leader at version %d. Replace or remove voters %v.", status.Leader, status.Version, silentIDs)
		}
		return inv.printResult(plan, "Node %d is the leader at version %d.", status.Leader, status.Version)
	})
	return command
}

func addStoppedFlag(command *cobra.Command) *[]string {
	return command.Flags().StringSlice("stopped", nil, "the silent nodes that are verified to be stopped, `HOST:PORT[,...]`")
}

func checkStoppedEndpoints(plan *quire.RecoveryPlan, stoppedEndpoints []string) error {
	if endpoints := slices.DeleteFunc(slices.Clone(plan.SilentEndpoints), func(endpoint string) bool { return slices.Contains(stoppedEndpoints, endpoint) }); len(endpoints) > 0 {
		return addHint(errcode.New(errcode.InvalidArgument, "the nodes at %v do not answer, and may still commit behind a partition", endpoints),
			"Start or reconnect them. Otherwise make sure that they stay stopped until the cluster has a leader, and pass --stopped %s.", strings.Join(plan.SilentEndpoints, ","))
	}
	return nil
}

func (inv *invocation) askForConfirmation(ctx context.Context) bool {
	fmt.Fprint(inv.stderr, `Type "yes" to continue: `)
	input := inv.openStdin(ctx)
	defer input.Close()
	line, _ := bufio.NewReader(input).ReadString('\n') // Any failure leaves the recovery unconfirmed.
	return strings.TrimSpace(line) == "yes"
}

// listSilentVoters returns plan.MissingVoters without those that answer, whose logs are damaged.
func listSilentVoters(plan *quire.RecoveryPlan) []uint64 {
	ids := slices.Clone(plan.MissingVoters)
	for _, voter := range plan.Voters {
		ids = slices.DeleteFunc(ids, func(id uint64) bool { return id == voter.ID && voter.IsReachable })
	}
	return ids
}

// describeVoters returns one line for each voter.
func describeVoters(plan *quire.RecoveryPlan) string {
	lines := make([]string, len(plan.Voters))
	for index, voter := range plan.Voters {
		state := "does not answer"
		if voter.IsReachable {
			state = fmt.Sprintf("has the log through index %d", voter.LastLogIndex)
		}
		if voter.WaitReason != "" {
			state += ", and is recovering: " + voter.WaitReason
		}
		lines[index] = fmt.Sprintf("Voter %d at %s %s.", voter.ID, voter.Endpoint, state)
	}
	return strings.Join(lines, "\n")
}

// explainMissingLeader replaces err by the voters' own account, if they have no leader.
func explainMissingLeader(ctx context.Context, client *quire.Client, err error) error {
	if !errors.Is(err, quire.ErrUnavailable) {
		return err
	}
	plan, planErr := client.PlanRecovery(ctx)
	if planErr != nil || plan.Leader != 0 {
		return err
	}
	if plan.HasReleaseMismatch {
		return addHint(errcode.New(errcode.Unavailable, "%s", plan.Obstacle), "The cluster has no leader until then.")
	}
	err = errcode.New(errcode.Unavailable, "the cluster has no leader.\n%s", describeVoters(plan))
	if plan.ResumeObstacle != "" {
		return addHint(err, "`quire cluster resume` cannot help: %s.", plan.ResumeObstacle)
	}
	silentIDs := listSilentVoters(plan)
	if len(silentIDs) == 0 {
		return err
	}
	return addHint(err, "Start voters %v, with free disk space. If they will not return, run `quire cluster resume`.", silentIDs)
}
