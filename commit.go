package quire

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/client/transaction"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	maxRequestBytes = keyspace.MaxBundleBytes + maxEmbeddedTotalBytes
	// maxEarlyHedgeBytes bounds the commits that are hedged within milliseconds. Both copies are stored, and their id has one outcome.
	maxEarlyHedgeBytes = 32 << 10
)

// Commit asks the cluster to decide the transaction. It returns ErrAborted for a logged abort,
// ErrOutcomeUnknown if the transaction may have committed, and any other error if this call had no
// effect. Calling it again returns the decision, or resends the same request if none is known.
// A request that arrives after the call has returned replaces no write that began since then.
//
// A transaction without writes is logged only if it used WithID, DependOnKey or DependOnPrefix.
func (t *Tx) Commit(ctx context.Context) (Result, error) {
	t.isSealed, t.session.isOverloaded = true, false
	if t.err == nil && t.decision == nil && len(t.writes) == 0 && !t.isLogRequired {
		if err := t.session.verifyVersion(ctx); err != nil {
			return Result{}, err
		}
		return Result{Version: t.session.version, Snapshot: t.session.version, Attempts: 1}, nil
	}
	err := t.err
	if err == nil && t.request == nil {
		err = t.prepareRequest(ctx)
	}
	if err == nil && t.decision == nil {
		err = t.obtainDecision(ctx)
	}
	if t.session.isOverloaded = isOverloadError(err); err != nil {
		return Result{}, t.buildCommitError(err)
	}
	if t.decision.IdReused || !t.decision.Outcome.GetCommitted() {
		return Result{}, t.buildDecisionError()
	}
	markUploadsCommitted(t.writes)
	return Result{ID: t.id, Version: t.decision.Outcome.Version, Snapshot: t.session.version, Attempts: 1}, nil
}

// prepareRequest sets t.request. It uploads before it takes a snapshot, which would age meanwhile.
func (t *Tx) prepareRequest(ctx context.Context) error {
	if err := validateWriteCount(t.writes); err != nil {
		return err
	}
	if err := checkUploadPredecessors(t.writes); err != nil {
		return err
	}
	if err := t.session.client.resolveEarlierCommits(ctx, t.writes); err != nil {
		return err
	}
	if uploadErr := t.uploadLargeBodies(ctx); uploadErr != nil {
		if err := t.omitBodiesIfDecided(ctx, uploadErr); err != nil {
			return err
		}
	}
	// Only a cluster that has finalized release 0.7.0 issues read tickets.
	request := &quirev1.CommitRequest{Reads: t.reads.BuildDependencies(t.session.readTicket != nil), Writes: t.buildWriteMessages()}
	request.DescribesLease, request.TurnHoldMs = t.canRetry, uint32(transaction.DefaultTurnHold.Milliseconds())
	request.HeldLease = t.heldLease
	request.IgnoresRestore = t.session.client.ignoresRestores.Load()
	request.DependsOnVersioning = api.HasVersioningDependency(ctx)
	request.DependsOnWrites = api.HasWriteDependency(ctx) || t.dependsOnWrites
	isBlind := len(request.Reads) == 0 && !api.HasWriteDependency(ctx)
	for index := range t.writes {
		isBlind = isBlind && t.writes[index].isBlind()
	}
	if t.session.version == 0 && isBlind && t.canRetry {
		t.session.version = t.session.client.versions.GetRecentVersion()
	}
	err := t.leaseRecursiveSources(ctx)
	if err != nil {
		return err
	}
	if request.Snapshot, err = t.GetSnapshot(ctx); err != nil {
		return err
	}
	t.session.turn.addSealedSources(request.Writes)
	t.session.gateway = t.session.client.router.PickTransactionGateway(t.session.gateway, routing.KindCommit)
	if request.WriteGroup = api.GetWriteGroup(ctx, request.Snapshot); request.WriteGroup != nil {
		t.session.gateway = t.session.client.router.PickGroupGateway(t.session.gateway, request.WriteGroup.Id)
	} else if !request.DependsOnWrites {
		request.GuardVersion = max(request.Snapshot, t.session.client.versions.GetRecentVersion())
	}
	request.Id, request.TurnTicket, t.request = t.ID(), t.session.turn.ticket, request
	return nil
}

func (t *Tx) buildWriteMessages() []*quirev1.Write {
	messages := make([]*quirev1.Write, len(t.writes))
	for index := range t.writes {
		messages[index] = t.writes[index].buildMessage()
	}
	return messages
}

// obtainDecision sets t.decision or returns an error.
func (t *Tx) obtainDecision(ctx context.Context) error {
	err := t.sendUntilDecided(ctx)
	if err == nil || !t.hasUnknownEffect {
		return err
	}
	refusal := convertError(err)
	if refusal.Code == CodeUnavailable || refusal.Code == CodeOverloaded || refusal.Code == CodeOutcomeExpired {
		return err
	}
	// The refusal says nothing about the earlier request, which may still commit.
	outcome, err := t.session.client.ResolveOutcome(ctx, t.id, t.session.version)
	switch {
	case err != nil:
		return err
	case outcome.Committed && keyspace.GetEmbeddedSnapshot(t.id) == 0:
		// Only a resend tells whether a caller's id was committed with these writes.
		return t.sendUntilDecided(ctx)
	case outcome.Reason == ReasonResolved:
		t.hasUnknownEffect, refusal.Outcome = false, &outcome
		return refusal
	}
	t.recordDecision(&quirev1.CommitResponse{
		Outcome: &quirev1.Outcome{Id: t.id, Committed: outcome.Committed, Version: outcome.Version, Reason: outcome.Reason},
	})
	return nil
}

func (t *Tx) sendRequest(ctx context.Context) error {
	options, method := routing.Options{Gateway: t.session.gateway, IsDecision: true}, api.Commit
	options.IsCostly = len(t.request.Reads)+len(t.request.Writes) > maxReadOperationCount
	switch requestBytes := t.request.SizeVT(); {
	case requestBytes > maxRequestBytes:
		return newError(CodeTooLarge, "commit request has %d bytes; the limit is %d", requestBytes, maxRequestBytes)
	case requestBytes > api.MaxSmallCommitBytes:
		options.HedgeDelay, method = routing.BulkHedgeDelay, api.CommitBulk
	case slices.ContainsFunc(t.writes, func(next write) bool { return next.isRecursive }):
		options.HedgeDelay = routing.BulkHedgeDelay
	default:
		// The members of a write group must meet at one gateway.
		options.Kind, options.HedgesEarly = routing.KindCommit, requestBytes <= maxEarlyHedgeBytes && t.request.WriteGroup == nil
	}
	requestTime := time.Now()
	response, err := sendRequest(ctx, t.session.client, &options, method.Call, t.request)
	t.transferTime = options.TransferTime
	if err != nil {
		t.hasUnknownEffect = t.hasUnknownEffect || options.HasUnknownEffect
		return err
	}
	if response.NextSnapshot != 0 {
		t.session.client.versions.ObserveVersion(response.NextSnapshot, requestTime)
	}
	t.session.client.versions.AdvanceRecentVersion(max(response.NextSnapshot, response.Outcome.GetVersion()))
	t.session.gateway = options.Gateway
	if transaction.NeedsResend(response) {
		// Another copy of the request may still commit.
		t.decision, t.hasUnknownEffect = response, t.hasUnknownEffect || options.HasUnknownEffect
	} else {
		t.recordDecision(response)
	}
	return nil
}

func (t *Tx) recordDecision(decision *quirev1.CommitResponse) {
	t.decision, t.hasUnknownEffect = decision, false
	if decision.Outcome.GetCommitted() && !decision.IdReused {
		for _, next := range t.writes {
			if next.put != nil {
				next.put.upload.Release()
			}
		}
	}
	if !t.canRetry {
		t.bodies.releaseUploads()
	}
}

// buildCommitError converts a failure to obtain a decision. No refusal clears an unknown effect.
func (t *Tx) buildCommitError(err error) *Error {
	failure := convertError(err)
	if t.request == nil {
		return failure
	}
	failure.ID, failure.Snapshot = t.id, t.session.version
	switch {
	case failure.Code == CodeOutcomeExpired:
		if t.canRetry && !t.hasUnknownEffect && keyspace.GetEmbeddedSnapshot(t.id) != 0 {
			// Nobody else has sent this generated id, so only its snapshot has expired.
			failure.Code = CodeSnapshotTooOld
		}
	case t.hasUnknownEffect:
		failure.Message = fmt.Sprintf("transaction %q at snapshot %d may have committed; resend or resolve it: %s", t.id, t.session.version, failure.Message)
		failure.Code = CodeOutcomeUnknown
	}
	return failure
}

// buildDecisionError converts a decision other than the commit of this transaction's writes.
func (t *Tx) buildDecisionError() *Error {
	outcome := convertOutcome(t.id, t.decision.Outcome)
	failure := &Error{Code: CodeAborted, ID: t.id, Snapshot: t.session.version, Outcome: &outcome, ConflictKey: t.decision.ConflictKey}
	switch conflictRange := t.decision.ConflictRange; {
	case t.decision.IdReused:
		failure.Code = CodeIDReused
		failure.Message = fmt.Sprintf("transaction id %q was already decided for different writes: %v", t.id, outcome)
	case failure.ConflictKey != "":
		failure.Message = fmt.Sprintf("conflict: key %q was written after snapshot %d", failure.ConflictKey, failure.Snapshot)
	case len(conflictRange.GetEnd()) > 0:
		failure.ConflictRange = &Range{Start: string(conflictRange.Start), End: string(conflictRange.End)}
		failure.Message = fmt.Sprintf("conflict: a key in %v was written after snapshot %d", keyspace.Range(*failure.ConflictRange), failure.Snapshot)
	default:
		failure.Message = fmt.Sprintf("%s: transaction %q at snapshot %d", outcome.Reason, t.id, failure.Snapshot)
	}
	return failure
}
