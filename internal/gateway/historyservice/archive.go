package historyservice

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// maxImportBytes bounds the descriptors that one ImportHistory commits, unless it has only one row.
const maxImportBytes = 8 << 20

// ExportHistory returns one page of the history through a version.
func (s *Service) ExportHistory(ctx context.Context, request *quirev1.ExportHistoryRequest) (*quirev1.ExportHistoryResponse, error) {
	keyRange := keyspace.NewPrefixRange("")
	if keyRange.Start = string(request.Start); request.Version == 0 || keyRange.IsEmpty() {
		return nil, errcode.New(errcode.InvalidArgument, "version is required, and start must be empty or the next_start of the previous page")
	}
	if _, err := s.gateway.ChooseSnapshot(ctx, request.Version); err != nil {
		return nil, err
	}
	table, err := s.shards.ListRetentions(ctx, &retentionpb.RulesRequest{Through: request.Version, Limit: 1})
	if err != nil || len(table.Rules) == 0 && len(request.Start) == 0 {
		return &quirev1.ExportHistoryResponse{}, err
	}
	result, err := s.queryHistory(ctx, &retentionpb.Query{
		Range: topology.EncodeRange(keyRange), Through: request.Version, Kind: &retentionpb.Query_ExportsAfter{ExportsAfter: request.StartVersion},
	})
	if err != nil {
		return nil, err
	}
	if err := s.checkExportedKeys(ctx, request, result.Archive.Rows); err != nil {
		return nil, err
	}
	ownVersions := []*retentionpb.VersionInterval{{First: keyspace.InitialVersion, Last: request.Version}}
	for _, gap := range s.view.GetState().Map.VersionGaps {
		// The rows have the versions of the commits that a recovery kept. A restore, whose LastShared is 0, keeps none.
		lastOwn := gap.LastAssigned
		if gap.LastShared == 0 {
			lastOwn = 0
		}
		ownVersions = retention.RemoveVersions(ownVersions, lastOwn, gap.End)
	}
	result.Archive.Versions = append(retention.RemoveVersions(table.Import.GetVersions(), request.Version, math.MaxUint64), ownVersions...)
	page, err := result.Archive.MarshalVT()
	return &quirev1.ExportHistoryResponse{Page: page, NextStart: result.NextStart, NextStartVersion: result.Version}, err
}

// checkExportedKeys refuses the objects of request.Version under a later purge, unless the ticket precedes that purge.
// Without their versions, a backup would silently be incomplete. The replica has omitted the other purged rows.
func (s *Service) checkExportedKeys(ctx context.Context, request *quirev1.ExportHistoryRequest, rows []*retentionpb.ArchivedRow) error {
	purgeVersion, err := s.gateway.ChooseTicketVersion(ctx, request.ReadTicket)
	if err != nil {
		return err
	}
	purges, err := s.gateway.ListPurges(ctx, "", request.Version, purgeVersion)
	for index := 0; index < len(rows) && err == nil; index++ {
		if retention.IsCurrentVersion(rows[index]) {
			err = purges.CheckWrite(errcode.SnapshotTooOld, rows[index].Key, request.Version)
		}
	}
	return err
}

// ImportHistory commits one page of rows or of horizons.
func (s *Service) ImportHistory(ctx context.Context, request *quirev1.ImportHistoryRequest) (*quirev1.ImportHistoryResponse, error) {
	for {
		if isCommitted, err := s.tryImport(ctx, request); isCommitted || err != nil {
			return &quirev1.ImportHistoryResponse{}, err
		}
	}
}

func (s *Service) tryImport(ctx context.Context, request *quirev1.ImportHistoryRequest) (isCommitted bool, err error) {
	page, writtenKeys, err := parseImportedPage(request.Page)
	if err == nil && !request.ReplaysInheritance && s.hasRuleMarkers() {
		err = refuseReplayedNesting(page.Rules)
	}
	if err != nil {
		return false, err
	}
	readKeys := append(slices.Clone(writtenKeys), keyspace.HistoryImportKey)
	for _, row := range page.Rows {
		if row.SourceKey != "" {
			readKeys = append(readKeys, row.SourceKey)
		}
	}
	snapshot, entries, err := s.gateway.ReadEntries(ctx, slices.Clone(readKeys))
	if err != nil {
		return false, err
	}
	if err := attachBodies(page.Rows, entries); err != nil {
		return false, err
	}
	for _, row := range page.Rows {
		if entry := entries[row.Key]; retention.IsCurrentVersion(row) && entry.Exists() {
			if entry.Descriptor, err = object.SetOriginalVersion(entry.Descriptor, row.Version); err != nil {
				return false, err
			}
			entries[row.Key] = entry
		}
	}
	page.Rows = slices.DeleteFunc(page.Rows, retention.IsCurrentVersion)
	if err := cmp.Or(s.markInheritance(page.Rules), s.acceptTimeJumps(page)); err != nil {
		return false, err
	}
	encodedPage, err := page.MarshalVT()
	if err != nil {
		return false, err
	}
	mutations := make([]object.Mutation, len(writtenKeys))
	for index, key := range writtenKeys {
		mutations[index] = object.Mutation{Key: key, Descriptor: entries[key].Descriptor}
	}
	return s.gateway.CommitArchive(ctx, snapshot, readKeys, mutations, encodedPage)
}

// refuseReplayedNesting returns an error if a backup's log has changed one of two nested rules. Those of its snapshot
// have no UpdateTimeMs.
func refuseReplayedNesting(rules []*retentionpb.Rule) error {
	for index, nested := range rules {
		for _, enclosing := range rules[:index] {
			if max(nested.UpdateTimeMs, enclosing.UpdateTimeMs) > 0 && strings.HasPrefix(nested.Prefix, enclosing.Prefix) {
				return errcode.New(errcode.PreconditionFailed, "the backup's log changes the nested retentions of %q and %q, whose history this `quire` command would lose; repeat the restore with that of the cluster's release",
					enclosing.Prefix, nested.Prefix)
			}
		}
	}
	return nil
}

// markInheritance makes all imported rules inherit, because a backup or restore by release 0.5.0 drops that field.
// Before cluster version 6 it makes none inherit, and refuses a rule whose history lasts only by inheritance.
func (s *Service) markInheritance(rules []*retentionpb.Rule) error {
	for _, rule := range rules {
		switch {
		case s.hasRuleMarkers():
			rule.InheritedDurationMs = rule.DurationMs
		case rule.InheritedDurationMs > max(rule.RequiredDurationMs, rule.VersioningDurationMs):
			return errcode.New(errcode.PreconditionFailed, "the history under %q lasts as long as an enclosing retention; run `quire cluster finalize-upgrade`, and repeat the restore", rule.Prefix)
		default:
			rule.InheritedDurationMs = 0
		}
	}
	return nil
}

// acceptTimeJumps refuses a page with jumps before cluster version 6, because all replicas must derive equal horizons.
// The error is Unavailable, since a restore sends jumps only after some node has reported that version.
func (s *Service) acceptTimeJumps(page *retentionpb.Archive) error {
	if len(page.TimeJumps) > 0 && !s.hasRuleMarkers() {
		return errcode.New(errcode.Unavailable, "page has %d time jumps, which need cluster version %d; the node's map predates `quire cluster finalize-upgrade`",
			len(page.TimeJumps), release.ClusterVersion6)
	}
	page.AcceptedTimeJumps, page.TimeJumps = topology.TimeJumps(page.TimeJumps).MergeJumps(nil), nil
	return nil
}

// parseImportedPage also returns the sorted keys whose replicas need the page.
func parseImportedPage(encodedPage []byte) (page *retentionpb.Archive, keys []string, err error) {
	page = new(retentionpb.Archive)
	switch err := page.UnmarshalVT(encodedPage); {
	case err != nil:
		return nil, nil, errcode.New(errcode.InvalidArgument, "page is malformed: %v", err)
	case len(page.Rows) > maxPageItemCount:
		return nil, nil, errcode.New(errcode.TooLarge, "page has %d rows; the limit is %d", len(page.Rows), maxPageItemCount)
	case len(page.Rows) == 0:
		return page, []string{keyspace.HistoryHorizonsKey}, nil
	}
	for _, row := range page.Rows {
		if err = validateKey(row.Key); err == nil && row.SourceKey != "" {
			err = keyspace.ValidateKey(row.SourceKey)
		}
		if keys = append(keys, row.Key); err != nil {
			return nil, nil, err
		}
	}
	slices.Sort(keys)
	return page, slices.Compact(keys), nil
}

// attachBodies refuses rows outside an import, and at versions that later commits of this cluster could have.
func attachBodies(rows []*retentionpb.ArchivedRow, entries map[string]object.Entry) error {
	start, byteCount := entries[keyspace.HistoryImportKey], 0
	if !start.Exists() {
		return errcode.New(errcode.PreconditionFailed, "no restore of history is in progress")
	}
	for _, row := range rows {
		if row.Version == 0 || row.Version >= start.Version {
			return errcode.New(errcode.InvalidArgument, "the row of key %q has version %d; expected 1 to %d", row.Key, row.Version, start.Version-1)
		}
		if err := retention.AttachBody(row, entries[row.SourceKey]); err != nil {
			return err
		}
		if byteCount += len(row.Value) + len(entries[row.Key].Descriptor); byteCount > maxImportBytes && len(rows) > 1 {
			return errcode.New(errcode.TooLarge, "the descriptors of the page exceed %d bytes", maxImportBytes)
		}
	}
	return nil
}
