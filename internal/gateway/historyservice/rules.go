package historyservice

import (
	"cmp"
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/gateway"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// maxDurationMs is 100 years.
const maxDurationMs = 36_525 * 24 * 60 * 60 * 1000

func validateRulePrefix(prefix *string) error {
	switch {
	case prefix == nil:
		return errcode.New(errcode.InvalidArgument, `prefix is required; "" covers every object`)
	case len(*prefix) > keyspace.MaxRetentionPrefixBytes:
		return errcode.New(errcode.InvalidArgument, "prefix has %d bytes; the limit for a retention or purge is %d", len(*prefix), keyspace.MaxRetentionPrefixBytes)
	}
	return validatePrefix(*prefix)
}

// ListRetentions returns one page of retentions.
func (s *Service) ListRetentions(ctx context.Context, request *quirev1.ListRetentionsRequest) (*quirev1.ListRetentionsResponse, error) {
	if err := validatePrefix(request.Prefix); err != nil {
		return nil, err
	}
	snapshot, err := s.gateway.ChooseSnapshot(ctx, 0)
	if err != nil {
		return nil, err
	}
	table, err := s.shards.ListRetentions(ctx, &retentionpb.RulesRequest{Prefix: request.Prefix, Through: snapshot, Start: request.Start, Limit: maxPageItemCount + 1})
	rules, response := table.GetRules(), &quirev1.ListRetentionsResponse{Snapshot: snapshot}
	if len(rules) > maxPageItemCount {
		rules, response.NextStart = rules[:maxPageItemCount], rules[maxPageItemCount].Prefix
	}
	for _, rule := range rules {
		response.Retentions = append(response.Retentions, &quirev1.Retention{
			Prefix: rule.Prefix, DurationMs: rule.RequiredDurationMs, VersioningDurationMs: rule.VersioningDurationMs, OldestTimeMs: rule.OldestTimeMs,
		})
	}
	return response, err
}

// SetRetention commits the hidden key of a retention.
func (s *Service) SetRetention(ctx context.Context, request *quirev1.SetRetentionRequest) (*quirev1.SetRetentionResponse, error) {
	if err := validateRulePrefix(request.Prefix); err != nil {
		return nil, err
	}
	if request.DurationMs > maxDurationMs {
		return nil, errcode.New(errcode.InvalidArgument, "duration_ms is %d; the limit is %d, which is 100 years", request.DurationMs, uint64(maxDurationMs))
	}
	key := keyspace.RetentionRulePrefix + request.GetPrefix()
	write := newPut(key, retention.FormatRuleMetadata(request.DurationMs))
	if request.DurationMs == 0 {
		write = newDelete(key)
	}
	// An unchanged duration is committed too, which realigns the replicas after a forced recovery.
	// A second read tells whether an abort was caused by another copy of this request.
	for isAborted := false; ; isAborted = true {
		current, err := s.gateway.Read(ctx, &quirev1.ReadRequest{Gets: []*quirev1.Get{{Key: key}}})
		if err != nil {
			return nil, err
		}
		switch durationMs, _ := retention.ParseRuleMetadata(current.Gets[0].Object.GetMetadata()); {
		case isAborted && durationMs == request.DurationMs:
			return &quirev1.SetRetentionResponse{Version: current.Snapshot}, nil
		case isAborted:
			return nil, errcode.New(errcode.PreconditionFailed, "the retention of %q may have changed since the request began", request.GetPrefix())
		case durationMs > request.DurationMs && !request.AllowErasure:
			return nil, errcode.New(errcode.PreconditionFailed, "the retention of %q is %v, and a shorter one erases history; set allow_erasure (AllowErasure in Go)",
				request.GetPrefix(), time.Duration(durationMs)*time.Millisecond)
		}
		writes := []*quirev1.Write{write}
		if s.hasRuleMarkers() {
			writes = append(writes, newDelete(keyspace.RetentionInheritanceKey))
		} else if err := s.checkEnclosingRetentions(ctx, request, current.Snapshot); err != nil {
			return nil, err
		}
		snapshot := request.Snapshot
		if snapshot == 0 {
			snapshot = current.Snapshot
		}
		if outcome, err := s.commitWrites(ctx, key, snapshot, writes...); err != nil || outcome.Committed {
			return &quirev1.SetRetentionResponse{Version: outcome.GetVersion()}, err
		}
	}
}

// PurgeHistory erases the history under a prefix, and then the uploads and date records that its deletion has left.
func (s *Service) PurgeHistory(ctx context.Context, request *quirev1.PurgeHistoryRequest) (*quirev1.PurgeHistoryResponse, error) {
	scope := keyspace.RecursiveScope{AllowsPartialName: request.AllowPartialName, AllowsWholeStore: request.AllowWholeStore}
	if err := cmp.Or(validateRulePrefix(request.Prefix), scope.ValidatePrefix("prefix of a purge", request.GetPrefix())); err != nil {
		return nil, err
	}
	response, err := s.commitPurge(ctx, request)
	if err != nil {
		return nil, err
	}
	acknowledgementTime := time.Now().Add(gateway.PurgeAcknowledgementDelay)
	// These steps hold one page at a time, which the call has reserved. A reservation would grow by every page.
	ctx = admission.WithoutReservation(ctx)
	if err := s.deleteOrphanedUploads(ctx, request.GetPrefix()); err != nil {
		return nil, errcode.New(errcode.OutcomeUnknown, "the history is purged, but unfinished S3 uploads may remain, so purge again: %s", errcode.From(err).Message)
	}
	if err := s.replaceDateRecords(ctx, request.GetPrefix()); err != nil {
		return nil, errcode.New(errcode.OutcomeUnknown, "the history is purged, but S3 date records may have its keys, so purge again: %s", errcode.From(err).Message)
	}
	if !lifetime.Sleep(ctx, time.Until(acknowledgementTime)) {
		return nil, ctx.Err()
	}
	return response, nil
}

// commitPurge commits the hidden key of a purge.
func (s *Service) commitPurge(ctx context.Context, request *quirev1.PurgeHistoryRequest) (*quirev1.PurgeHistoryResponse, error) {
	snapshot, err := s.gateway.ChooseSnapshot(ctx, request.Snapshot)
	if err != nil {
		return nil, err
	}
	// An error is no reason for a whole purge, which ends the enclosing directories' history for good.
	if version, err := s.commitEmptyPurge(ctx, request.GetPrefix(), snapshot); version != 0 || err != nil {
		return &quirev1.PurgeHistoryResponse{Version: version}, err
	}
	key := keyspace.PurgePrefix + request.GetPrefix()
	outcome, err := s.commitWrites(ctx, key, snapshot, newDelete(key))
	switch {
	case err != nil || outcome.Committed:
		return &quirev1.PurgeHistoryResponse{Version: outcome.GetVersion()}, err
	case outcome.Reason == certifier.ReasonConflict.String():
		// Another purge of the prefix has committed since the request began.
		version, err := s.gateway.ChooseSnapshot(ctx, 0)
		return &quirev1.PurgeHistoryResponse{Version: version}, err
	}
	return nil, errcode.New(errcode.PreconditionFailed, "the purge at snapshot %d was aborted: %s", snapshot, outcome.Reason)
}

func newPut(key string, metadata map[string]string) *quirev1.Write {
	return &quirev1.Write{Operation: &quirev1.Write_Put{Put: &quirev1.Put{Key: key, Metadata: metadata}}}
}

func newDelete(key string) *quirev1.Write {
	return &quirev1.Write{Operation: &quirev1.Write_Delete{Delete: &quirev1.Delete{Key: key}}}
}

// commitWrites commits writes unless key was written after snapshot.
func (s *Service) commitWrites(ctx context.Context, key string, snapshot keyspace.Version, writes ...*quirev1.Write) (*quirev1.Outcome, error) {
	response, err := s.gateway.CommitPolicy(ctx, &quirev1.CommitRequest{
		Snapshot: snapshot, Reads: []*quirev1.ReadDependency{{Target: &quirev1.ReadDependency_Key{Key: key}}},
		Writes: append(writes, newDelete(keyspace.RetentionChangeKey)),
	})
	return response.GetOutcome(), err
}

// checkEnclosingRetentions refuses to shorten a retention below an enclosing or nested one that lacks a part of its history.
func (s *Service) checkEnclosingRetentions(ctx context.Context, request *quirev1.SetRetentionRequest, snapshot keyspace.Version) error {
	table, err := s.shards.ListRetentions(ctx, retention.NewEnclosingRulesRequest(request.GetPrefix(), snapshot))
	if err != nil {
		return err
	}
	refusal, err := retention.RuleChange{
		Prefix: request.GetPrefix(), Apply: func(changed *retentionpb.Rule) { changed.RequiredDurationMs = request.DurationMs },
		Through: snapshot, Watermarks: s.view.GetState().Watermarks, ListRules: s.shards.ListRetentions,
	}.FindHistoryLoss(ctx, table.Rules)
	return cmp.Or(err, refusal)
}
