package historyservice

import (
	"cmp"
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// VersioningTimeInterval is the pause between the leader's calls of CommitVersioningTimes.
const VersioningTimeInterval = 5 * time.Minute

// CommitVersioningTimes gives a start time to each versioning that precedes cluster version 7, or comes from a backup of such a
// cluster. The bucket's earlier history then expires. See journal/bugs/bug-W161-versioned-bucket-keeps-earlier-history.md.
func (s *Service) CommitVersioningTimes(ctx context.Context) error {
	if topology.GetClusterVersion(s.view.GetState().Map.ClusterMap) < release.ClusterVersion7 {
		return nil
	}
	ctx = auth.WithPrincipal(ctx, auth.Root)
	for start := ""; ; {
		table, err := s.shards.ListRetentions(ctx, &retentionpb.RulesRequest{Start: start, Limit: maxPageItemCount})
		if err != nil || table.Import.GetIsInProgress() {
			return err
		}
		for _, rule := range table.Rules {
			// A restore that has not imported the start has left the version of its own commit, which follows the versioned rows.
			isStartKnown := rule.VersioningStartVersion > table.Import.GetLastStepVersion() || retention.ContainsVersion(table.Import.GetVersions(), rule.VersioningStartVersion)
			if start = keyspace.GetSuccessor(rule.Prefix); rule.VersioningDurationMs > 0 && rule.VersioningStartTimeMs == 0 && isStartKnown {
				if err := s.commitVersioningTime(ctx, rule); err != nil {
					return err
				}
			}
		}
		if len(table.Rules) < maxPageItemCount {
			return nil
		}
	}
}

// commitVersioningTime commits the time just after the last row that precedes the versioning of rule, but at most that of any later row.
func (s *Service) commitVersioningTime(ctx context.Context, rule *retentionpb.Rule) error {
	// No commit above snapshot has an earlier time.
	firstLaterTimeMs, lastEarlierTimeMs := s.view.GetState().Watermarks.CommitTimeMs, uint64(0)
	snapshot, err := s.gateway.ChooseSnapshot(ctx, 0)
	if err != nil {
		return err
	}
	for keyRange := keyspace.NewPrefixRange(rule.Prefix); keyRange.Start != ""; {
		result, err := s.shards.QueryHistory(ctx, &retentionpb.Query{
			Range: topology.EncodeRange(keyRange), Through: snapshot, Kind: &retentionpb.Query_TimesAround{TimesAround: rule.VersioningStartVersion},
		})
		if err != nil {
			return err
		}
		lastEarlierTimeMs, firstLaterTimeMs = max(lastEarlierTimeMs, result.LastEarlierTimeMs), min(firstLaterTimeMs, cmp.Or(result.FirstLaterTimeMs, firstLaterTimeMs))
		keyRange.Start = string(result.NextStart)
	}
	key := keyspace.VersioningTime{BucketPrefix: rule.Prefix, Version: rule.VersioningStartVersion, TimeMs: min(lastEarlierTimeMs+1, firstLaterTimeMs)}.FormatKey()
	if len(key) > keyspace.MaxKeyBytes {
		return nil // No S3 bucket has such a name.
	}
	// A restore replaces the rows. After an abort, the next call tries again.
	_, err = s.commitWrites(ctx, keyspace.HistoryImportKey, snapshot, newDelete(key))
	return err
}
