package retention

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

// A rule has one horizon, and nested rules begin at different times. So that a key is kept as long as any of them says,
// a commit with keyspace.RetentionInheritanceKey passes on what an enclosing rule has:
//
//   - A new rule starts with the oldest horizon of the enclosing ones.
//   - A rule lasts as long as any enclosing retention of an administrator, even after its own removal.
//
// The methods of this file need Table.mutex.

// findEnclosingDuration returns the longest duration that an administrator has set for a shorter prefix of prefix.
func (t *Table) findEnclosingDuration(prefix string) (durationMs uint64) {
	for enclosing := range t.rules.matchKey(prefix) {
		if enclosing.prefix != prefix {
			durationMs = max(durationMs, enclosing.requiredDurationMs)
		}
	}
	return durationMs
}

// updateDurations follows a change of the rule of prefix by commit.
func (t *Table) updateDurations(prefix string, commit Horizon, isInheriting bool) {
	for _, nested := range t.rules[t.rules.countRulesBelow(prefix):t.rules.countRulesBelow(keyspace.NewPrefixRange(prefix).End)] {
		isActive := nested.durationMs > 0 || nested.requiredDurationMs > 0 || nested.versioningDurationMs > 0
		if isInheriting && isActive || nested.inheritedDurationMs > 0 {
			nested.inheritedDurationMs = t.findEnclosingDuration(nested.prefix)
		}
		switch nested.durationMs {
		case nested.getLongestDuration():
			continue
		case 0:
			nested.oldest, nested.formerDurations, nested.startTimeMs = commit, nil, commit.TimeMs
			if isInheriting {
				t.inheritHorizon(nested, commit)
			}
		default:
			nested.formerDurations = append(nested.formerDurations, &retentionpb.FormerDuration{DurationMs: nested.durationMs, EndTimeMs: commit.TimeMs})
			nested.compactFormerDurations(t.jumpsTimeMs, t.getJumps())
		}
		nested.durationMs, nested.updateTimeMs = nested.getLongestDuration(), commit.TimeMs
	}
}

// inheritHorizon gives added, a rule that commit begins, the history that an enclosing rule has then.
func (t *Table) inheritHorizon(added *rule, commit Horizon) {
	oldestTimeMs := commit.TimeMs + 1
	for enclosing := range t.rules.matchKey(added.prefix) {
		if timeMs := enclosing.getHorizon(commit.TimeMs, t.getJumps()).TimeMs; enclosing.durationMs > 0 && timeMs < oldestTimeMs {
			oldestTimeMs, added.oldest = timeMs, enclosing.oldest
			added.formerDurations = append(slices.Clone(enclosing.formerDurations), &retentionpb.FormerDuration{DurationMs: enclosing.durationMs, EndTimeMs: commit.TimeMs})
		}
	}
}

// isOnlyInherited reports whether r has been removed, and lasts because of an enclosing retention.
func (r *rule) isOnlyInherited() bool {
	return r.inheritedDurationMs > 0 && r.requiredDurationMs == 0 && r.versioningDurationMs == 0
}

// isRedundant reports whether removed is only inherited, and the retention that it inherits from has all its history at timeMs.
func (t *Table) isRedundant(removed *rule, timeMs uint64) bool {
	if !removed.isOnlyInherited() || removed.updateTimeMs >= timeMs {
		return false
	}
	own := removed.getHorizon(timeMs, t.getJumps())
	for enclosing := range t.rules.matchKey(removed.prefix) {
		horizon := enclosing.getHorizon(timeMs, t.getJumps())
		hasVersions := horizon.Version <= own.Version || enclosing.oldest.TimeMs < own.TimeMs
		if enclosing.requiredDurationMs >= removed.durationMs && horizon.TimeMs <= own.TimeMs && hasVersions {
			return true
		}
	}
	return false
}

// importInheritance makes the rule of prefix inherit again after a restore, which has no key for it if it was removed.
func (t *Table) importInheritance(prefix string) {
	if durationMs := t.findEnclosingDuration(prefix); durationMs > 0 {
		own := t.rules.findOrAddRule(prefix)
		own.inheritedDurationMs = durationMs
		own.durationMs = own.getLongestDuration()
	}
}

// NewEnclosingRulesRequest selects the rules that enclose prefix, and its own.
func NewEnclosingRulesRequest(prefix string, through keyspace.Version) *retentionpb.RulesRequest {
	return &retentionpb.RulesRequest{Prefix: prefix, Through: through, Limit: uint32(len(prefix) + 1)}
}

// CheckEnclosingRules returns PreconditionFailed if change, without inheritance, shortens the rule of prefix below an enclosing
// retention that lacks a part of its history. rules answers NewEnclosingRulesRequest.
func CheckEnclosingRules(rules []*retentionpb.Rule, prefix string, change func(*retentionpb.Rule)) error {
	index := slices.IndexFunc(rules, func(candidate *retentionpb.Rule) bool { return candidate.Prefix == prefix })
	if index < 0 {
		return nil
	}
	own := rules[index].CloneVT()
	change(own)
	remainingMs := max(own.RequiredDurationMs, own.VersioningDurationMs, own.InheritedDurationMs)
	for _, enclosing := range rules[:index] {
		if min(own.DurationMs, enclosing.RequiredDurationMs) > remainingMs && enclosing.OldestVersion > own.OldestVersion && enclosing.OldestTimeMs > own.OldestTimeMs {
			return errcode.New(errcode.PreconditionFailed, "the retention of %q has no history before %s, so a shorter one of %q would erase what it should keep; run `quire cluster finalize-upgrade` first",
				enclosing.Prefix, FormatTime(enclosing.OldestTimeMs), own.Prefix)
		}
	}
	return nil
}
