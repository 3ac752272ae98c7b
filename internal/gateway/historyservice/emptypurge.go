package historyservice

import (
	"cmp"
	"context"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const maxEmptyPurgeAttemptCount = 3

// commitEmptyPurge purges prefix only up to the horizon of its retention, if that has no write under prefix. The
// states of the enclosing directories then stay readable. It returns 0 if prefix needs a whole purge.
func (s *Service) commitEmptyPurge(ctx context.Context, prefix string, snapshot keyspace.Version) (keyspace.Version, error) {
	if !s.hasRuleMarkers() {
		return 0, nil
	}
	key := keyspace.PurgePrefix + prefix
	// An abort is no evidence of a write, since conflicts can be false. A repetition of this purge erases nothing.
	for range maxEmptyPurgeAttemptCount {
		bound, err := s.findUnusedHorizon(ctx, prefix, snapshot)
		if bound == nil {
			return 0, err
		}
		response, err := s.gateway.CommitPolicy(ctx, &quirev1.CommitRequest{
			Snapshot: snapshot,
			Reads:    []*quirev1.ReadDependency{{Target: &quirev1.ReadDependency_Key{Key: key}}, {Target: &quirev1.ReadDependency_Prefix{Prefix: prefix}}},
			Writes:   []*quirev1.Write{newDelete(key), newDelete(keyspace.FormatPurgeBoundKey(bound.Version, bound.TimeMs)), newDelete(keyspace.RetentionChangeKey)},
		})
		if err != nil || response.Outcome.Committed {
			return response.GetOutcome().GetVersion(), err
		}
		if snapshot, err = s.gateway.ChooseSnapshot(ctx, 0); err != nil {
			return 0, err
		}
	}
	return 0, errcode.New(errcode.Overloaded, "the purge of %q has conflicted %d times", prefix, maxEmptyPurgeAttemptCount)
}

// findUnusedHorizon returns the lowest version and the lowest time of the horizons of the retentions of prefix, which may
// be those of two retentions, raised past the purged and expired writes. It returns nil if prefix has a retained write through snapshot.
func (s *Service) findUnusedHorizon(ctx context.Context, prefix string, snapshot keyspace.Version) (oldest *retention.Horizon, err error) {
	table, err := s.shards.ListRetentions(ctx, &retentionpb.RulesRequest{Prefix: prefix, Through: snapshot, Limit: uint32(len(prefix) + 1), IsCoveringOnly: true})
	for _, rule := range table.GetRules() {
		if strings.HasPrefix(prefix, rule.Prefix) {
			oldest = cmp.Or(oldest, &retention.Horizon{Version: rule.OldestVersion, TimeMs: rule.OldestTimeMs})
			oldest.Version, oldest.TimeMs = min(oldest.Version, rule.OldestVersion), min(oldest.TimeMs, rule.OldestTimeMs)
		}
	}
	keyRange := keyspace.NewPrefixRange(prefix)
	// The writes of a restore have no rows. It replaces and deletes only its own keys.
	if oldest == nil || table.Import.GetIsInProgress() || table.Import != nil && keyRange.Overlaps(keyspace.NewPrefixRange(keyspace.RestoreMarkerPrefix)) {
		return nil, err
	}
	for after := oldest.Version; ; {
		query := newChangesQuery(keyRange, after, snapshot)
		query.FindsUnusedHorizon = true
		result, err := s.queryHistory(ctx, query)
		if errcode.Has(err, errcode.SnapshotTooOld) || len(result.GetEvents()) > 0 {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		if result.HorizonVersion > after {
			oldest.Version, oldest.TimeMs = max(oldest.Version, result.HorizonVersion), max(oldest.TimeMs, result.HorizonTimeMs)
		}
		if keyRange.Start = string(result.NextStart); keyRange.Start == "" {
			return oldest, nil
		}
	}
}
