package gateway

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/gateway/commit/pipeline"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// mutationCost is the processor time of one written key, on its replicas and its index builder.
const mutationCost = 10 * time.Microsecond

// Commit decides a transaction.
func (g *Gateway) Commit(ctx context.Context, request *quirev1.CommitRequest) (*quirev1.CommitResponse, error) {
	startTime := time.Now()
	attempt := &commitAttempt{
		id: request.Id, principalName: getPrincipalName(ctx), group: request.WriteGroup, guard: GetWriteGuard(ctx), turnTicket: lease.ID(request.TurnTicket),
	}
	attempt.dependsOnWrites, attempt.guardVersion, attempt.record.IgnoresRestore = request.DependsOnWrites, request.GuardVersion, request.IgnoresRestore
	attempt.guardGroup, attempt.lease.reservedMs = request.GuardGroup, request.TurnHoldMs
	if attempt.guard != nil {
		// The gateway chooses the guard.
		attempt.guardVersion, attempt.guardGroup = 0, 0
	}
	if attempt.turnTicket.HasRanges() {
		g.holdRangeLease(attempt, attempt.turnTicket)
	}
	response, err := g.decideRequest(ctx, request, attempt)
	g.endFolderLease(attempt)
	g.endRangeLease(ctx, attempt, request, response, err)
	if err == nil {
		response.IsNodeSlow, response.PrimaryNodeId = g.isMarkedSlow(), g.config.View.GetState().PrimaryID
	}
	latency := time.Since(startTime)
	g.metrics.commitSeconds.Observe(latency.Seconds())
	switch {
	case err != nil:
		g.metrics.undecidedCount.Inc()
		g.Statistics.RecordError()
	case response.Outcome.GetCommitted():
		g.metrics.committedCount.Inc()
		g.Statistics.RecordCommit(latency)
	case !response.TurnPending:
		g.metrics.abortedCount.Inc()
		g.Statistics.RecordAbort(latency, response.Contention.GetName())
	}
	return response, err
}

func (g *Gateway) decideRequest(ctx context.Context, request *quirev1.CommitRequest, attempt *commitAttempt) (*quirev1.CommitResponse, error) {
	if request.Id != "" {
		if err := validateID("id", request.Id); err != nil {
			return nil, err
		}
	}
	err := g.admitAndCertify(ctx, request, attempt)
	refusal := err
	needsResend := errors.Is(err, errLeasePending) && request.TurnHoldMs != 0
	if err != nil && (!needsResend || attempt.lease.hasTimedOut) {
		err = g.replaceRefusal(ctx, request.Id, attempt, err)
	}
	switch {
	case err != nil && needsResend:
		return attempt.buildResendResponse(), nil
	case errcode.Has(err, errcode.OutcomeUnknown):
		unknown := errcode.New(errcode.OutcomeUnknown, "transaction %q at snapshot %d: %s", attempt.id, attempt.record.Snapshot, errcode.From(err).Message)
		return nil, unknown.CopyOutage(errcode.From(err))
	case err != nil:
		return nil, err
	}
	correctResentRevert(attempt, request, refusal)
	response, err := attempt.buildResponse(request)
	if err == nil && request.DescribesLease && attempt.outcome.Reason == certifier.ReasonConflict {
		response.Lease, err = g.sealLease(ctx, attempt, request.HeldLease)
	}
	return response, err
}

// admitAndCertify sets the outcome of attempt, or returns an error.
func (g *Gateway) admitAndCertify(ctx context.Context, request *quirev1.CommitRequest, attempt *commitAttempt) error {
	requestBytes := request.SizeVT()
	timeout, isSmall := largePrepareTimeout, isSmallCommit(request, requestBytes)
	if isSmall {
		timeout, attempt.deadline = prepareTimeout, time.Now().Add(commitTimeout)
	}
	prepareContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// Other transactions wait for the holder of a lease, and the members of a write group for each other.
	isMeasured := isSmall && request.WriteGroup == nil && attempt.lease.ticket == 0
	tickets, err := g.admitCommit(prepareContext, request, requestBytes, isMeasured)
	if err != nil {
		return err
	}
	defer g.releaseCommit(ctx, tickets)
	startTime := time.Now()
	if err = g.certifyRequest(prepareContext, request, attempt); isMeasured {
		g.recordCommitLatency(attempt, startTime, err)
	}
	return err
}

func (g *Gateway) certifyRequest(ctx context.Context, request *quirev1.CommitRequest, attempt *commitAttempt) error {
	record := &attempt.record
	writes, err := g.parseWrites(ctx, request.Writes)
	if err != nil {
		return err
	}
	if err := parseRestoredAttributes(ctx, request.Writes, writes); err != nil {
		return err
	}
	record.WritesDigest = digestWrites(request.Writes, writes)
	if err := attempt.reads.addDependencies(request.Reads); err != nil {
		return err
	}
	if bucket, _, isInside := strings.Cut(getTokenPrefix(ctx), "/"); isInside && request.DependsOnVersioning {
		// The token can read neither this key nor the bucket's record.
		attempt.reads.keys = append(attempt.reads.keys, keyspace.VersioningRulePrefix+bucket+"/")
	}
	snapshot, err := reconcileSnapshot(request.Id, request.Snapshot)
	if err != nil {
		return err
	}
	if snapshot == 0 && len(request.Reads) > 0 {
		return errcode.New(errcode.InvalidArgument, "snapshot is required when the transaction has reads")
	}
	if snapshot == 0 {
		if snapshot, err = g.leaseRecursiveSources(ctx, attempt, writes); err != nil {
			return err
		}
	}
	if record.Snapshot, err = g.chooseCommitSnapshot(ctx, snapshot, writes); err != nil {
		return err
	}
	if err := g.checkCopySources(ctx, record, writes); err != nil {
		return err
	}
	if attempt.guard != nil {
		if err := attempt.guard.CheckSnapshot(ctx, record.Snapshot); err != nil {
			return err
		}
	}
	if attempt.id == "" {
		attempt.generateID(ctx)
	} else {
		identifyRecord(ctx, record, attempt.id, writes)
	}

	if record.Snapshot < g.config.View.GetState().Watermarks.ConflictFloor {
		// The floor never falls, so the certifier cannot commit this record, whatever its keys.
		attempt.outcome, attempt.nextSnapshot, err = g.batcher.SubmitItem(pipeline.Item{Record: certifier.AppendRecord(nil, record), Deadline: attempt.deadline})
		return err
	}
	mutations, err := g.planCommit(ctx, attempt, writes)
	defer func() { attempt.quotas.FinishCommit(attempt.outcome.Status, err) }()
	admission.AddCost(ctx, time.Duration(len(mutations))*mutationCost)
	if err == nil {
		err = cmp.Or(restoreTransferTimes(request.Writes, mutations), removeInheritedPromotions(request, mutations))
	}
	if err == nil {
		err = g.protectRecord(ctx, attempt)
	}
	if err != nil {
		return err
	}
	err = g.submitMutations(ctx, attempt, mutations)
	if attempt.outcome.Status == certifier.StatusCommitted {
		noteGarbage(g.config.Garbage, writes, mutations, attempt.outcome.Version)
	} else if errcode.Has(err, errcode.OutcomeUnknown) {
		g.config.Garbage.NoteRemoval(g.config.Sequencer.GetKnownVersion() + 1)
	}
	return err
}

// chooseCommitSnapshot opens the sealed sources of writes, and is otherwise ChooseSnapshot. A version that
// a replica has sealed or applied is not in the future, even if this node has not heard of it from the leader.
func (g *Gateway) chooseCommitSnapshot(ctx context.Context, requested keyspace.Version, writes []write) (keyspace.Version, error) {
	isSealed, err := g.sealer.openSources(requested, writes, g.shards.writes, len(g.config.View.GetState().Map.RetiredKeys) > 0)
	if err != nil {
		return 0, err
	}
	known := g.config.Sequencer.GetKnownVersion()
	isApplied := isSealed || len(writes) > 0 && requested <= g.config.Shards.GetLocalVersion(writes[0].key)
	if requested > known && isApplied && g.config.Sequencer.IsVersionConfirmed(known) {
		return requested, nil
	}
	return g.ChooseSnapshot(ctx, requested)
}

func (a *commitAttempt) buildResponse(request *quirev1.CommitRequest) (*quirev1.CommitResponse, error) {
	if a.outcome.Status == certifier.StatusNewerWrite {
		return a.buildResendResponse(), nil
	}
	outcome, err := encodeOutcome(a.id, a.outcome)
	if err != nil {
		return nil, err
	}
	response := &quirev1.CommitResponse{
		Outcome:      outcome,
		IdReused:     a.isIDReused(request.Writes),
		Snapshot:     a.record.Snapshot,
		ConflictKey:  a.outcome.ConflictKey,
		NextSnapshot: a.nextSnapshot,
		Contention:   a.describeContention(),
		Revert:       a.revert,
	}
	if conflict := a.outcome.ConflictRange; !conflict.IsEmpty() {
		response.ConflictRange = &quirev1.KeyRange{Start: []byte(conflict.Start), End: []byte(conflict.End)}
	}
	a.replaceTombstoneConflict(response)
	replaceHistoryConflict(response)
	return response, nil
}
