package retention

import (
	"cmp"
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

// A rule has one horizon, and nested rules begin at different times. So that a key is kept as long as any of them says,
// a commit with keyspace.RetentionInheritanceKey passes on what an enclosing rule has:
//
//   - A new rule starts with the oldest horizon of the enclosing ones. An administrator's rule that began otherwise
//     gets that horizon at the next change of itself or of an enclosing rule.
//   - A rule lasts as long as any enclosing retention of an administrator, even after its own removal.
//
// The methods of this file need Table.mutex.

// maxClockLagMs is how far a replica's commit time may be ahead of RuleChange.Watermarks.
const maxClockLagMs = 5000

// findEnclosingDuration returns the longest duration that an administrator has set for a shorter prefix of prefix.
func (t *Table) findEnclosingDuration(prefix string) (durationMs uint64) {
	for enclosing := range t.rules.matchKey(prefix) {
		if enclosing.prefix != prefix {
			durationMs = max(durationMs, enclosing.requiredDurationMs)
		}
	}
	return durationMs
}

// setAdministeredDuration sets field, the required or the inherited duration of r, in a commit at timeMs. That moves the horizon
// of the history before the versioning, which formerDurations do not describe. So a running sweep then erases no row of r.
func (r *rule) setAdministeredDuration(field *uint64, durationMs, timeMs uint64) {
	if *field != durationMs && r.versioningStartTimeMs > r.oldest.TimeMs {
		r.startTimeMs, r.updateTimeMs = timeMs, timeMs
	}
	*field = durationMs
}

// updateDurations follows a change of the rule of prefix by commit. Each rule precedes its enclosing ones, whose
// history it takes over before the change can shorten it.
func (t *Table) updateDurations(prefix string, commit Horizon, isInheriting bool) {
	for _, nested := range slices.Backward(t.rules[t.rules.countRulesBelow(prefix):t.rules.countRulesBelow(keyspace.NewPrefixRange(prefix).End)]) {
		isActive := nested.durationMs > 0 || nested.requiredDurationMs > 0 || nested.versioningDurationMs > 0
		if isInheriting && isActive || nested.inheritedDurationMs > 0 {
			nested.setAdministeredDuration(&nested.inheritedDurationMs, t.findEnclosingDuration(nested.prefix), commit.TimeMs)
		}
		isNew := nested.durationMs == 0
		if durationMs := nested.getLongestDuration(); durationMs != nested.durationMs {
			if isNew {
				nested.oldest, nested.formerDurations, nested.startTimeMs = commit, nil, commit.TimeMs
			} else {
				nested.formerDurations = append(nested.formerDurations, &retentionpb.FormerDuration{DurationMs: nested.durationMs, EndTimeMs: commit.TimeMs})
				nested.compactFormerDurations(t.jumpsTimeMs, t.getJumps())
			}
			nested.durationMs, nested.updateTimeMs = durationMs, commit.TimeMs
		}
		switch {
		case !isInheriting || nested.durationMs == 0:
		case isNew:
			t.inheritHorizon(nested, commit, commit.TimeMs+1)
		case nested.requiredDurationMs > 0:
			// A rule that began without inheritance lacks history, unless its own duration sets its horizon.
			if timeMs := nested.getHorizon(commit.TimeMs, t.getJumps()).TimeMs; timeMs > t.getJumps().SubtractDuration(commit.TimeMs, nested.durationMs) {
				t.inheritHorizon(nested, commit, timeMs)
			}
		}
	}
}

// inheritHorizon gives nested the oldest history that an enclosing rule has at commit, if that begins before oldestTimeMs.
func (t *Table) inheritHorizon(nested *rule, commit Horizon, oldestTimeMs uint64) {
	for enclosing := range t.rules.matchKey(nested.prefix) {
		if timeMs := enclosing.getHorizon(commit.TimeMs, t.getJumps()).TimeMs; enclosing != nested && enclosing.durationMs > 0 && timeMs < oldestTimeMs {
			oldestTimeMs, nested.oldest, nested.startTimeMs, nested.updateTimeMs = timeMs, enclosing.oldest, commit.TimeMs, commit.TimeMs
			nested.formerDurations = append(slices.Clone(enclosing.formerDurations), &retentionpb.FormerDuration{DurationMs: enclosing.durationMs, EndTimeMs: commit.TimeMs})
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

// RuleChange is a change of the rule of Prefix by a commit without keyspace.RetentionInheritanceKey.
type RuleChange struct {
	Prefix string
	Apply  func(*retentionpb.Rule)
	// Through is the commit's snapshot, and Watermarks are recent ones.
	Through    keyspace.Version
	Watermarks *topologypb.Watermarks
	ListRules  func(context.Context, *retentionpb.RulesRequest) (*retentionpb.Table, error)
}

// isYoungerThanDuration reports whether listed has less history than its duration allows, as after its start or an extension.
func (c RuleChange) isYoungerThanDuration(listed *retentionpb.Rule) bool {
	return listed.OldestTimeMs > topology.TimeJumps(c.Watermarks.TimeJumps).SubtractDuration(c.Watermarks.CommitTimeMs+maxClockLagMs, listed.DurationMs)
}

// FindHistoryLoss returns PreconditionFailed as refusal if c shortens its rule below an enclosing or nested retention that
// lacks a part of its history. rules answers NewEnclosingRulesRequest.
func (c RuleChange) FindHistoryLoss(ctx context.Context, rules []*retentionpb.Rule) (refusal, err error) {
	index := slices.IndexFunc(rules, func(candidate *retentionpb.Rule) bool { return candidate.Prefix == c.Prefix })
	if index < 0 {
		return nil, nil
	}
	own := rules[index].CloneVT()
	c.Apply(own)
	remainingMs := max(own.RequiredDurationMs, own.VersioningDurationMs, own.InheritedDurationMs)
	checkRule := func(other *retentionpb.Rule) error {
		if min(own.DurationMs, other.RequiredDurationMs) > remainingMs && other.OldestTimeMs > own.OldestTimeMs {
			return errcode.New(errcode.PreconditionFailed, "the retention of %q has no history before %s, so a shorter one of %q would erase what it should keep; run `quire cluster finalize-upgrade` first",
				other.Prefix, FormatTime(other.OldestTimeMs), own.Prefix)
		}
		return nil
	}
	for _, enclosing := range rules[:index] {
		if enclosing.OldestVersion > own.OldestVersion || c.isYoungerThanDuration(enclosing) {
			refusal = cmp.Or(refusal, checkRule(enclosing))
		}
	}
	for start := keyspace.GetSuccessor(c.Prefix); refusal == nil && remainingMs < own.DurationMs; {
		page, err := c.ListRules(ctx, &retentionpb.RulesRequest{Prefix: c.Prefix, Through: c.Through, Start: start, Limit: maxExportedRuleCount})
		if err != nil {
			return nil, err
		}
		for _, nested := range page.Rules {
			// A horizon that the rule's own duration sets lacks nothing.
			if start = keyspace.GetSuccessor(nested.Prefix); c.isYoungerThanDuration(nested) {
				refusal = cmp.Or(refusal, checkRule(nested))
			}
		}
		if len(page.Rules) < maxExportedRuleCount {
			break
		}
	}
	return refusal, nil
}
