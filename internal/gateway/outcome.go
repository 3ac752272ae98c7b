package gateway

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/gateway/commit/pipeline"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func validateID(parameter, id string) error {
	if id == "" || len(id) > keyspace.MaxTransactionIDBytes {
		return errcode.New(errcode.InvalidArgument, "%s has %d bytes; it must have 1 to %d", parameter, len(id), keyspace.MaxTransactionIDBytes)
	}
	return nil
}

// reconcileSnapshot returns the snapshot that a generated id embeds, and otherwise snapshot.
func reconcileSnapshot(id string, snapshot keyspace.Version) (keyspace.Version, error) {
	embedded := keyspace.GetEmbeddedSnapshot(id)
	if embedded != 0 && snapshot != 0 && embedded != snapshot {
		return 0, errcode.New(errcode.InvalidArgument, "id %q has the generated form and embeds snapshot %d, but snapshot is %d", id, embedded, snapshot)
	}
	return max(embedded, snapshot), nil
}

// encodeOutcome returns the public form of a decision, or the error that stands for its absence.
func encodeOutcome(id string, outcome certifier.Outcome) (*quirev1.Outcome, error) {
	switch outcome.Status {
	case certifier.StatusCommitted:
		return &quirev1.Outcome{Id: id, Committed: true, Version: outcome.Version}, nil
	case certifier.StatusAborted:
		return &quirev1.Outcome{Id: id, Reason: outcome.Reason.String()}, nil
	case certifier.StatusExpired:
		return nil, errcode.New(errcode.OutcomeExpired, "transaction %q is older than the outcome retention, or of another history; it cannot run again", id)
	case certifier.StatusInvalid:
		return nil, errcode.New(errcode.InvalidArgument, "transaction %q has a snapshot in the future or a malformed record", id)
	case certifier.StatusSuspended:
		refusal := errcode.New(errcode.Unavailable, "transaction %q may have committed before the restore of this cluster; chosen ids are refused until "+
			"the restore ends, and after one without outcomes until `quire outcome --accept-lost`", id)
		refusal.IsLasting = true
		return nil, refusal
	case certifier.StatusForeignResend:
		return nil, errcode.New(errcode.PermissionDenied, "another token has committed transaction %q with the same writes; "+
			"resend it with a token that replaces that one, or use another id or a separate token to commit them again", id)
	case certifier.StatusUncheckedUpload:
		return nil, errcode.New(errcode.Unavailable, "the holders of the bodies of transaction %q changed during its commit; send it again", id)
	case certifier.StatusWithheld:
		return nil, errcode.New(errcode.Unavailable, "a forced recovery has retained transaction %q, whose outcome is undecided until a shard replica has applied it or all storage nodes are up", id)
	default:
		return nil, errcode.New(errcode.OutcomeUnknown, "transaction %q has no decision; resolve it to make sure that it never commits", id)
	}
}

// GetOutcome looks an id up.
func (g *Gateway) GetOutcome(ctx context.Context, request *quirev1.GetOutcomeRequest) (*quirev1.GetOutcomeResponse, error) {
	if err := validateID("id", request.Id); err != nil {
		return nil, err
	}
	outcome, err := g.config.Sequencer.LookupOutcome(ctx, certifier.NewTransactionID(getPrincipalName(ctx), request.Id))
	if err != nil {
		return nil, err
	}
	message, err := encodeOutcome(request.Id, outcome)
	return &quirev1.GetOutcomeResponse{Outcome: message}, err
}

// ResolveOutcome returns the decision of an id, and logs an abort if there is none.
func (g *Gateway) ResolveOutcome(ctx context.Context, request *quirev1.ResolveOutcomeRequest) (*quirev1.ResolveOutcomeResponse, error) {
	if err := validateID("id", request.Id); err != nil {
		return nil, err
	}
	snapshot, err := reconcileSnapshot(request.Id, request.Snapshot)
	if err != nil {
		return nil, err
	}
	if snapshot == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "snapshot is required to resolve id %q, which does not embed one", request.Id)
	}
	record := &certifier.Record{ID: certifier.NewTransactionID(getPrincipalName(ctx), request.Id), Snapshot: snapshot, IsResolve: true}
	outcome, _, err := g.batcher.SubmitItem(pipeline.Item{Record: certifier.AppendRecord(nil, record)})
	if err != nil {
		return nil, err
	}
	message, err := encodeOutcome(request.Id, outcome)
	return &quirev1.ResolveOutcomeResponse{Outcome: message}, err
}
