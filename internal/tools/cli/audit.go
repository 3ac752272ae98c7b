package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
)

func (inv *invocation) newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit PREFIX | --admin",
		Short: "List who changed what, and when",
		Long: `List each retained write under PREFIX, oldest first: version, time, principal, operation and key.

With --admin, list the administrative calls since the first retention: time, principal, method, request and result.`,
	}
	var from, to pointFlag
	command.Flags().Var(&from, "from", "start after the version, or RFC 3339 time, `T` (default: all that is retained)")
	command.Flags().Var(&to, "to", "end at `T` (default: the latest)")
	principal := command.Flags().String("principal", "", "list only root, or the token with this access key `ID` and its replacements")
	isAdmin := command.Flags().Bool("admin", false, "list administrative calls instead of writes")
	command.Args = func(command *cobra.Command, args []string) error {
		if !*isAdmin {
			return expectArguments("PREFIX")(command, args)
		} else if from.version != 0 || to.version != 0 {
			return newUsageError("with --admin, --from and --to take RFC 3339 times")
		}
		return expectArguments()(command, args)
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		if *isAdmin {
			actions := client.ListAdminActions(ctx, quire.ActionFilter{From: from.instant, To: to.instant, Principal: *principal})
			return printSequence(inv, `{"actions":[`, actions, describeAction, nil)
		}
		after, afterErr := from.resolveVersion(ctx, client.ResolveTime, args[0])
		through, throughErr := to.resolveVersion(ctx, client.ResolveTime, args[0])
		if err := cmp.Or(afterErr, throughErr); err != nil {
			return err
		}
		// A time resolves to any version with the state of the prefix at that time, so the versions of ordered bounds can be reversed.
		isReversed := from.version != 0 && to.version != 0 || !to.instant.IsZero() && to.instant.Before(from.instant)
		switch {
		case through == 0 || isReversed:
		case to.version != 0:
			// A stated version is never replaced, since the node may refuse it.
			after = min(after, through)
		default:
			through = max(through, after)
		}
		writes := client.ListWrites(ctx, quire.WriteFilter{Prefix: args[0], After: after, Through: through, Principal: *principal})
		return printSequence(inv, `{"writes":[`, writes, describeAuditedWrite, nil)
	})
	return acceptEmptyArgument(command, "PREFIX")
}

func describeAction(action quire.AdminAction) (jsonValue any, line string) {
	return action, fmt.Sprintf("%s  %s  %s  %s  %s\n", action.Time.Format(timeLayout), escapeText(action.Principal), escapeText(action.Method), escapeText(action.Request), escapeText(action.Result))
}

func describeAuditedWrite(written quire.AuditedWrite) (jsonValue any, line string) {
	return written, fmt.Sprintf("%d  %s  %s  %-9s  %s%s\n",
		written.Version, written.Time.Format(timeLayout), escapeText(written.Principal), written.Operation, escapeText(written.Key), formatMoveSource(written.MovedFrom))
}
