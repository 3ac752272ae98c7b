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

// totalCountTimeout bounds the wait for the total of a progress line.
const totalCountTimeout = 2 * time.Second

func registerBatchedFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("batched", false, "with --recursive, use many transactions for a tree of any size; repeat the command to resume")
}

func checkBatchedFlag(isBatched, isRecursive bool) error {
	if isBatched && !isRecursive {
		return newUsageError("--batched needs --recursive")
	}
	return nil
}

// suggestBatches names --batched in the message of a refusal for size, which --json also prints.
func suggestBatches(err error) error {
	if refusal, isCoded := errors.AsType[*quire.Error](err); isCoded && refusal.Code == quire.CodeTooLarge {
		refusal.Message += "; add --batched to use many transactions"
	}
	return err
}

// runBatches calls commitBatches, which empties prefix, with a progress line.
func (inv *invocation) runBatches(ctx context.Context, client *quire.Client, prefix, pastVerb string, commitBatches func(onProgress func(quire.TreeResult)) (quire.TreeResult, error)) error {
	display, _ := inv.startProgress()
	if display.IsVisible() {
		usageContext, cancel := context.WithTimeout(ctx, totalCountTimeout)
		usage, _ := client.GetUsage(usageContext, prefix, 0) // After a failure, the line has no total.
		cancel()
		display.StartPhase(pastVerb, usage.ObjectCount, 0)
	}
	result, err := commitBatches(func(done quire.TreeResult) { display.DoneObjects.Store(done.ObjectCount) })
	display.Stop()
	switch {
	case errors.Is(err, quire.ErrAlreadyExists):
		hint := fmt.Sprintf("%s %d objects. To continue, remove that key or add --overwrite, and repeat the command.", pastVerb, result.ObjectCount)
		return &annotatedError{error: err, hint: hint, hasManyRequests: result.ObjectCount > 0}
	case err != nil && result.ObjectCount > 0:
		hint := fmt.Sprintf("%s at least %d objects. Repeat the command to continue.", pastVerb, result.ObjectCount)
		return &annotatedError{error: err, hint: hint, hasManyRequests: true}
	case err != nil:
		return err
	}
	return inv.printResult(result, "%s %d objects by version %d", pastVerb, result.ObjectCount, result.Version)
}

// checkSourceWasEmptied tells the repetition of a finished move from a mistyped source, which is empty at version.
// It bisects for the start of the change journal, so it reads each part of the journal once.
func checkSourceWasEmptied(ctx context.Context, client *quire.Client, source string, version quire.Version) error {
	truncated, unchangedSince := version-min(version, keyspace.MinVersionJump), version
	for unchangedSince-truncated > 1 {
		middle := truncated + (unchangedSince-truncated)/2
		switch isChanged, err := hasChange(ctx, client, source, middle, unchangedSince); {
		case errors.Is(err, quire.ErrJournalTruncated):
			truncated = middle
		case err != nil || isChanged:
			return err
		default:
			unchangedSince = middle
		}
	}
	return addHint(&quire.Error{Code: quire.CodeNotFound, Message: fmt.Sprintf("no key starts with %q at version %d", source, version)},
		"Check the source. If this repeats an interrupted move, that move has finished.")
}

// hasChange reports whether a commit above after, and not above through, has written a key under prefix.
func hasChange(ctx context.Context, client *quire.Client, prefix string, after, through quire.Version) (bool, error) {
	for event, err := range client.Watch(ctx, prefix, quire.AfterVersion(after), quire.WithProgressEvents()) {
		if err != nil || len(event.Changes) > 0 || event.Version >= through {
			return len(event.Changes) > 0 && event.Version <= through, err
		}
	}
	return false, ctx.Err()
}
