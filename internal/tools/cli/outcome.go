package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/tools/backup"
)

// outcomeJSON is the output of txn and outcome. It depends only on the logged decision, so that
// every resend and lookup of an id prints the same object.
type outcomeJSON struct {
	ID      string `json:"id"`
	Outcome string `json:"outcome"`
	Version uint64 `json:"version"`
	Reason  string `json:"reason"`
	// Error is set for an abort, like for every other nonzero exit code.
	Error *failure `json:"error,omitempty"`
}

func newOutcomeJSON(outcome quire.Outcome) outcomeJSON {
	output := outcomeJSON{ID: outcome.ID, Outcome: "aborted", Version: outcome.Version, Reason: outcome.Reason}
	if outcome.Committed {
		output.Outcome = "committed"
	}
	return output
}

// printOutcome prints a decision. For an abort it returns an error that selects exitAborted.
func (inv *invocation) printOutcome(outcome quire.Outcome) error {
	output := newOutcomeJSON(outcome)
	if outcome.Committed {
		return inv.printResult(output, "Transaction %s committed at version %d", escapeText(outcome.ID), outcome.Version)
	}
	output.Error = &failure{Code: errcode.Aborted, Message: "the transaction was aborted: " + outcome.Reason}
	if err := inv.printResult(output, "Transaction %s aborted: %s", escapeText(outcome.ID), outcome.Reason); err != nil {
		return err
	}
	return exitError(exitAborted)
}

func (inv *invocation) newOutcomeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "outcome ID",
		Short: "Look up or resolve the outcome of a transaction",
		Long: `Look up the outcome of a transaction id: exit code 0 if it committed, 3 if it aborted, and 5 if
there is no decision. A transaction without a decision may still commit; --resolve aborts it.`,
	}
	shouldAcceptLoss := command.Flags().Bool("accept-lost", false, "without ID: allow chosen ids after the restore of a backup without outcomes, although a resend may commit again")
	command.Args = func(command *cobra.Command, args []string) error {
		if *shouldAcceptLoss {
			return expectArguments()(command, args)
		}
		return expectArguments("ID")(command, args)
	}
	shouldResolve := command.Flags().Bool("resolve", false, "log an abort if the id has no decision")
	var snapshot versionFlag
	command.Flags().Var(&snapshot, "snapshot", "the transaction's snapshot version `V`, for --resolve; a generated id embeds it")
	command.PreRunE = func(_ *cobra.Command, args []string) error {
		if *shouldAcceptLoss && *shouldResolve {
			return newUsageError("--accept-lost and --resolve exclude each other")
		}
		if !*shouldResolve && snapshot != 0 {
			return newUsageError("--snapshot applies only with --resolve")
		}
		if *shouldResolve && snapshot == 0 && keyspace.GetEmbeddedSnapshot(args[0]) == 0 {
			return newUsageError("--resolve needs --snapshot V, the snapshot of the transaction")
		}
		return nil
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		if *shouldAcceptLoss {
			if err := backup.CheckNoRestore(ctx, client); err != nil {
				return annotateBackupError(err)
			}
			if err := client.FinishOutcomeImport(ctx); err != nil {
				return err
			}
			return inv.printResult(struct{}{}, "The cluster accepts chosen transaction ids")
		}
		var outcome quire.Outcome
		var err error
		if *shouldResolve {
			outcome, err = client.ResolveOutcome(ctx, args[0], quire.Version(snapshot))
		} else if outcome, err = client.GetOutcome(ctx, args[0]); errors.Is(err, quire.ErrOutcomeUnknown) {
			return addHint(err, "Resend the request with the same id, or resolve it: quire outcome %s --resolve --snapshot V", quoteForShell(args[0]))
		}
		if err != nil {
			return err
		}
		return inv.printOutcome(outcome)
	})
	return command
}
