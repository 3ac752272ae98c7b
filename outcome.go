package quire

import (
	"cmp"
	"context"
	"fmt"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/client/routing"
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
