package gateway

import (
	"context"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

// maxRuleDependencyBytes bounds the keys of dependOnRules. A longer prefix is truncated, which covers more rules.
const maxRuleDependencyBytes = 96

// dependOnRules makes the commit conflict with each retention or purge, as kinds selects, that overlaps prefix.
// A kind is keyspace.RetentionRulePrefix or keyspace.PurgePrefix.
func (p *planner) dependOnRules(prefix string, kinds ...string) {
	prefix = strings.ToValidUTF8(prefix[:min(len(prefix), maxRuleDependencyBytes)], "")
	for _, kind := range kinds {
		longest := kind + prefix
		for end := range prefix {
			p.reads.keys = append(p.reads.keys, longest[:len(kind)+end])
		}
		p.reads.ranges = append(p.reads.ranges, keyspace.NewPrefixRange(longest))
	}
}

// findCommonPrefix may end within a character. writes is not empty.
func findCommonPrefix(writes []*write) string {
	prefix := writes[0].key
	for _, w := range writes[1:] {
		prefix = prefix[:keyspace.GetCommonPrefixLength(prefix, w.key)]
	}
	return prefix
}

// planVersioningRules keeps a shorter lifecycle from erasing history that an enclosing or nested retention should keep, and has not
// inherited because it precedes release.ClusterVersion6. It also limits the memory of new rules.
func (p *planner) planVersioningRules(ctx context.Context, writes []write) error {
	var budget retention.RuleBudget
	for index := range writes {
		w := &writes[index]
		prefix, isRule := keyspace.ParseVersioningRuleKey(w.key)
		if !isRule || w.kind >= writeMove {
			continue
		}
		var durationMs uint64
		if w.body != nil {
			durationMs, _ = retention.ParseRuleMetadata(w.body.descriptor.Metadata)
		}
		request := retention.NewEnclosingRulesRequest(prefix, p.snapshot)
		request.CountsRuleBytes = budget.NeedsRuleBytes()
		table, err := p.shards.router.ListRetentions(ctx, request)
		if err == nil && w.body != nil {
			err = budget.AdmitRule(table, prefix)
		}
		if err != nil {
			return err
		}
		p.dependOnRules(prefix, keyspace.RetentionRulePrefix)
		clusterVersion := topology.GetClusterVersion(p.shards.view.GetState().Map.ClusterMap)
		if w.body != nil && clusterVersion >= release.ClusterVersion7 {
			if err := p.deleteMarker(keyspace.VersioningStartKey); err != nil {
				return err
			}
		}
		refusal, err := retention.RuleChange{
			Prefix: prefix, Apply: func(changed *retentionpb.Rule) { changed.VersioningDurationMs = durationMs },
			Through: p.snapshot, Watermarks: p.shards.view.GetState().Watermarks, ListRules: p.shards.router.ListRetentions,
		}.FindHistoryLoss(ctx, table.Rules)
		if err != nil {
			return err
		}
		if refusal == nil {
			continue
		} else if clusterVersion < release.ClusterVersion6 {
			// The caller's token may not read the enclosing prefix.
			return errcode.New(errcode.PermissionDenied, "a shorter lifecycle of %q would erase history that an administrator's retention should keep; run `quire cluster finalize-upgrade` first", prefix)
		}
		if err := p.deleteMarker(keyspace.RetentionInheritanceKey); err != nil {
			return err
		}
	}
	return nil
}

func (p *planner) deleteMarker(key string) error {
	interned, err := p.internKey(key)
	if err == nil {
		p.writeKey(interned, value{})
	}
	return err
}
