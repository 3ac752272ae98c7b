package quire

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/client/transaction"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// Values of Outcome.Reason.
const (
	// ReasonConflict means that something that the transaction read was written after its snapshot.
	ReasonConflict = "conflict"
	// ReasonSnapshotTooOld means that the snapshot had left the conflict window.
	ReasonSnapshotTooOld = "snapshot_too_old"
	// ReasonUploadExpired means that the lease of an upload had ended.
	ReasonUploadExpired = "upload_expired"
	// ReasonResolved means that ResolveOutcome reached the log before the commit.
	ReasonResolved = "resolved"
)

// maxConcurrentResolutionCount bounds the resolutions that one transaction starts at once.
const maxConcurrentResolutionCount = 16

// Outcome is the logged decision of a transaction id.
type Outcome struct {
	ID        string
	Committed bool
	// Version is the commit version, or 0 for an abort.
	Version Version
	// Reason is the cause of an abort, or empty.
	Reason string
}

func (o Outcome) String() string {
	if o.Committed {
		return fmt.Sprintf("committed at version %d", o.Version)
	}
	return "aborted (" + o.Reason + ")"
}

func convertOutcome(id string, outcome *quirev1.Outcome) Outcome {
	return Outcome{ID: id, Committed: outcome.GetCommitted(), Version: outcome.GetVersion(), Reason: outcome.GetReason()}
}

// GetOutcome looks id up and changes nothing. It returns ErrOutcomeUnknown for an id without a
// decision, whose transaction may still commit.
func (c *Client) GetOutcome(ctx context.Context, id string) (Outcome, error) {
	if err := validateTransactionID(id); err != nil {
		return Outcome{}, err
	}
	response, err := sendRequest(ctx, c, &routing.Options{}, api.GetOutcome.Call, &quirev1.GetOutcomeRequest{Id: id})
	if err != nil {
		failure := convertError(err)
		failure.ID, failure.Snapshot = id, keyspace.GetEmbeddedSnapshot(id)
		return Outcome{}, failure
	}
	return convertOutcome(id, response.Outcome), nil
}

// ResolveOutcome returns the decision of id, and logs an abort if there is none. snapshot is the
// transaction's snapshot, and may be 0 for a generated id.
func (c *Client) ResolveOutcome(ctx context.Context, id string, snapshot Version) (Outcome, error) {
	if err := validateTransactionID(id); err != nil {
		return Outcome{}, err
	}
	if snapshot = cmp.Or(snapshot, keyspace.GetEmbeddedSnapshot(id)); snapshot == 0 {
		return Outcome{}, newError(CodeInvalidArgument, "resolving transaction id %q needs its snapshot", id)
	}
	options := routing.Options{IsDecision: true}
	response, err := sendRequest(ctx, c, &options, api.ResolveOutcome.Call, &quirev1.ResolveOutcomeRequest{Id: id, Snapshot: snapshot})
	if err != nil {
		failure := convertError(err)
		failure.ID, failure.Snapshot = id, snapshot
		if options.HasUnknownEffect && failure.Code != CodeOutcomeExpired {
			failure.Code = CodeOutcomeUnknown
		}
		return Outcome{}, failure
	}
	return convertOutcome(id, response.Outcome), nil
}

// appendWriteKeys includes a key that the transaction has read, since a recursive delete does not write it if it is absent.
func appendWriteKeys(keys []string, writes []write, includesCopySources bool) []string {
	for index := range writes {
		w := &writes[index]
		if w.kind != writeCopy || includesCopySources {
			keys = append(keys, w.key)
		}
		if w.kind == writeMove || w.kind == writeCopy {
			keys = append(keys, w.destination)
		}
	}
	return keys
}

// beginResolution returns the running or successful resolution of earlier, or else starts one. That outlives its caller,
// or callers with short deadlines would each add a record to the log and never learn the result.
func (c *Client) beginResolution(earlier *transaction.UnresolvedCommit) *transaction.Resolution {
	resolution, isNew := c.unresolved.ShareResolution(earlier)
	if isNew && !c.tasks.Start(func(ctx context.Context) {
		_, err := c.ResolveOutcome(ctx, earlier.ID, earlier.Snapshot)
		if errors.Is(err, ErrOutcomeExpired) || errors.Is(err, ErrSnapshotTooOld) || errors.Is(err, ErrInvalidArgument) {
			err = nil
		}
		c.unresolved.EndResolution(earlier, err)
	}) {
		c.unresolved.EndResolution(earlier, newClientClosedError())
	}
	return resolution
}

// resolveEarlierCommits decides every unresolved commit that could undo one of writes.
func (c *Client) resolveEarlierCommits(ctx context.Context, writes []write) error {
	if c.unresolved.IsEmpty() {
		return nil
	}
	for claimed := c.unresolved.ClaimCommits(appendWriteKeys(make([]string, 0, 16), writes, true)); len(claimed) > 0; {
		group := claimed[:min(len(claimed), maxConcurrentResolutionCount)]
		claimed = claimed[len(group):]
		resolutions := make([]*transaction.Resolution, len(group))
		for index, earlier := range group {
			resolutions[index] = c.beginResolution(earlier)
		}
		for index, pending := range resolutions {
			var failure Error
			select {
			case <-pending.Done:
				if pending.Err == nil {
					continue
				}
				failure = *convertError(pending.Err)
			case <-ctx.Done():
				failure = *newContextError(ctx)
			}
			c.unresolved.ReleaseCommits(claimed)
			if failure.ID, failure.Snapshot = "", 0; failure.Code == CodeOutcomeUnknown {
				failure.Code = CodeUnavailable
			}
			failure.Message = "nothing was sent, because the earlier transaction " + group[index].ID + " of the same keys could not be resolved: " + failure.Message
			return &failure
		}
	}
	return nil
}
