package cli

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const drainPollInterval = 500 * time.Millisecond

// nodeJSON is the output of `cluster drain` and `cluster remove`.
type nodeJSON struct {
	ID    uint64 `json:"id"`
	State string `json:"state"`
}

// addRepeatHint replaces the hint of an unknown outcome, which is about transactions.
func addRepeatHint(err error) error {
	if errors.Is(err, quire.ErrOutcomeUnknown) {
		return addHint(err, "Run `quire cluster status`, and repeat the command if necessary.")
	}
	return err
}

// resolveNode returns the id of the node that argument names by id or by endpoint.
func resolveNode(ctx context.Context, client *quire.Client, argument string) (uint64, error) {
	if id, err := strconv.ParseUint(argument, 10, 64); err == nil {
		return id, nil
	}
	status, err := client.GetClusterStatus(ctx)
	if err != nil {
		return 0, explainMissingLeader(ctx, client, err)
	}
	for _, node := range status.Nodes {
		if node.Endpoint == argument {
			return node.ID, nil
		}
	}
	return 0, addHint(errcode.New(errcode.NotFound, "no member has the endpoint %q", argument), "`quire cluster status` lists the members.")
}

func (inv *invocation) newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NODE",
		Short: "Move every role and all data off a node",
		Long: `Move every role and all data off a node, which is named by its id or its endpoint.
The node keeps serving meanwhile, and stays a member until "quire cluster remove".
The command refuses to lower the fault tolerance: add a node first, or state the lower value with
"quire cluster configure --fault-tolerance F".`,
		Example: "  quire cluster drain 4 --wait && quire cluster remove 4",
		Args:    expectArguments("NODE"),
	}
	shouldWait := command.Flags().Bool("wait", false, "return only when the node is drained")
	shouldCancel := command.Flags().Bool("cancel", false, "return a draining or drained node to service")
	command.MarkFlagsMutuallyExclusive("wait", "cancel")
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		id, err := resolveNode(ctx, client, args[0])
		if err != nil {
			return err
		}
		if *shouldCancel {
			if err := client.CancelDrain(ctx, id); err != nil {
				return addRepeatHint(err)
			}
			return inv.printResult(nodeJSON{id, "up"}, "Node %d is in service", id)
		}
		if err := client.DrainNode(ctx, id); err != nil {
			return addRepeatHint(err)
		}
		if !*shouldWait {
			return inv.printResult(nodeJSON{id, "draining"}, "Node %d is draining; `quire cluster status` shows it as drained once it holds nothing", id)
		}
		if err := waitUntilDrained(ctx, client, id); err != nil {
			return &annotatedError{error: err, hint: "The drain was started. `quire cluster status` shows its state.", hasManyRequests: true}
		}
		return inv.printResult(nodeJSON{id, "drained"}, "Node %d is drained; `quire cluster remove %d` ends its membership", id, id)
	})
	return command
}

func waitUntilDrained(ctx context.Context, client *quire.Client, id uint64) error {
	for lifetime.Sleep(ctx, drainPollInterval) {
		status, err := client.GetClusterStatus(ctx)
		if err != nil {
			return err
		}
		state := "removed"
		for _, node := range status.Nodes {
			if node.ID == id {
				state = node.State
			}
		}
		switch state {
		case "drained":
			return nil
		case "up", "removed":
			return errcode.New(codeFailed, "node %d is %s, and no longer draining", id, state)
		}
	}
	return ctx.Err()
}

func (inv *invocation) newRemoveNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NODE",
		Short: "End the membership of a drained or dead node",
		Long: `End the membership of a node, which is named by its id or its endpoint. What it still holds is
repaired from the other copies. A running voter first hands over its vote. The command refuses if it
would lose data or the voters' quorum, or lower the fault tolerance.`,
		Example: "  quire cluster remove 4",
		Args:    expectArguments("NODE"),
	}
	var options quire.RemoveOptions
	command.Flags().BoolVar(&options.Force, "force", false, "remove the node even if the fault tolerance falls")
	command.Flags().BoolVar(&options.AcceptDataLoss, "accept-data-loss", false, "remove the node even if it may have the only copy of some data, which is then lost")
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		id, err := resolveNode(ctx, client, args[0])
		if err != nil {
			return err
		}
		if err := client.RemoveNode(ctx, id, options); err != nil {
			return addRepeatHint(err)
		}
		return inv.printResult(nodeJSON{id, "removed"}, "Removed node %d", id)
	})
	return command
}
