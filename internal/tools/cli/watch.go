package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// transactionJSON is one line of the output of watch.
type transactionJSON struct {
	Version   uint64       `json:"version"`
	Time      time.Time    `json:"time,omitzero"`
	Principal string       `json:"principal,omitempty"`
	Changes   []changeJSON `json:"changes"`
}

// changeJSON has the fields of stat for a put, and only the key for a delete.
type changeJSON struct {
	Operation string `json:"op"`
	Key       string `json:"key"`
	*objectJSON
}

func (inv *invocation) newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch PREFIX",
		Short: "Print one JSON line for each transaction that writes under a prefix",
		Long: `Print one JSON line for each transaction that writes under PREFIX, in version order, until
interrupted. A line has all of the transaction's changes under PREFIX; a move is a delete and a put.

--from V prints the transactions after version V. Pass the version of a listing, or of the last line
that was processed.`,
		Args: expectArguments("PREFIX"),
	}
	from := command.Flags().Uint64("from", 0, "start after version `V` (default: the latest)")
	maxCount := command.Flags().Uint64("count", 0, "exit after `N` transactions")
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		after := *from
		if command.Flags().Changed("from") {
			after = max(after, keyspace.InitialVersion)
		}
		var printedCount uint64
		for event, err := range client.Watch(ctx, args[0], quire.AfterVersion(after), quire.WithProgressEvents()) {
			if err != nil {
				return describeWatchError(err, after)
			}
			if after == 0 {
				fmt.Fprintf(inv.stderr, "Watching after version %d\n", event.Version)
			}
			if after = event.Version; len(event.Changes) == 0 {
				continue
			}
			if err := inv.printJSON(newTransactionJSON(event)); err != nil {
				return err
			}
			if printedCount++; printedCount == *maxCount {
				break
			}
		}
		return nil
	})
	return acceptEmptyArgument(command, "PREFIX")
}

// describeWatchError returns nil for an interrupt, which is the normal end of a watch.
func describeWatchError(err error, after quire.Version) error {
	switch {
	case errors.Is(err, context.Canceled):
		return nil
	case errors.Is(err, quire.ErrJournalTruncated):
		return addHint(err, "List the prefix with `quire ls --recursive --json`, and pass the listing's version as --from.")
	case errors.Is(err, quire.ErrUnavailable) && after != 0:
		return addHint(err, "Resume with --from %d.", after)
	default:
		return err
	}
}

func newTransactionJSON(event quire.WatchEvent) transactionJSON {
	transaction := transactionJSON{Version: event.Version, Time: event.Time, Principal: event.Principal}
	for _, change := range event.Changes {
		converted := changeJSON{Operation: "delete", Key: change.Key}
		if change.Object != nil {
			converted.Operation, converted.objectJSON = "put", new(newObjectJSON(*change.Object))
		}
		transaction.Changes = append(transaction.Changes, converted)
	}
	return transaction
}
