package retention

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

// Horizon is the oldest readable state. A state is readable if its version is at least Version, and it was still
// current at TimeMs.
type Horizon struct {
	Version keyspace.Version
	TimeMs  uint64
}

func (h *Horizon) raiseTo(other Horizon) {
	h.Version, h.TimeMs = max(h.Version, other.Version), max(h.TimeMs, other.TimeMs)
}

func (h Horizon) retainsRow(r *row) bool { return r.version > h.Version && r.timeMs >= h.TimeMs }

// maxFormerDurationCount bounds the changes of a rule that are kept one by one. A bucket's token can make any number.
const maxFormerDurationCount = 64

// rule is a retentionpb.Rule.
type rule struct {
	prefix       string
	durationMs   uint64
	oldest       Horizon
	updateTimeMs uint64
	// durationMs is the longest of these three.
	requiredDurationMs, versioningDurationMs, inheritedDurationMs uint64
	versioningStartVersion                                        keyspace.Version
	// versioningStartTimeMs, unless it is 0, divides the history that versioningDurationMs applies to from the earlier one.
	versioningStartTimeMs uint64
	// formerDurations are merged into oldest once the jumps before their ends are known. The elements are immutable.
	formerDurations []*retentionpb.FormerDuration
	// sweepTimeMs is the time of this process's last sweep of the prefix, or 0.
	sweepTimeMs uint64
	// formerDurations has every change of the duration after startTimeMs that oldest does not reflect.
	startTimeMs uint64
	// formerPurges are the earlier commits of a purge that a sweep or an open snapshot may need, oldest first.
	formerPurges []Horizon
	// hasAllPurges is the is_complete of a retentionpb.FormerPurges.
	hasAllPurges bool
}

// rewindToTime returns the retention as it was before the commits at or after timeMs, unless that is unknown.
func (r *rule) rewindToTime(timeMs uint64) (earlier rule, isKnown bool) {
	if earlier = *r; r.updateTimeMs < timeMs {
		return earlier, true
	}
	index := slices.IndexFunc(r.formerDurations, func(former *retentionpb.FormerDuration) bool { return former.EndTimeMs >= timeMs })
	if index < 0 || r.startTimeMs >= timeMs {
		return earlier, false
	}
	earlier.durationMs, earlier.formerDurations = r.formerDurations[index].DurationMs, r.formerDurations[:index]
	return earlier, true
}

// mergeFormerDurations moves those that ended before timeMs into oldest.
func (r *rule) mergeFormerDurations(timeMs uint64, jumps historyJumps) {
	for ; len(r.formerDurations) > 0 && r.formerDurations[0].EndTimeMs < timeMs; r.formerDurations = r.formerDurations[1:] {
		r.oldest.TimeMs = max(r.oldest.TimeMs, jumps.SubtractDuration(r.formerDurations[0].EndTimeMs, r.formerDurations[0].DurationMs))
	}
}

// compactFormerDurations replaces the changes between the last sweep and jumpsTimeMs by three, once they exceed
// maxFormerDurationCount. The horizon stays the same, and rewindToTime yields no shorter duration.
func (r *rule) compactFormerDurations(jumpsTimeMs uint64, jumps historyJumps) {
	countEndedBefore := func(timeMs uint64) int {
		return sort.Search(len(r.formerDurations), func(index int) bool { return r.formerDurations[index].EndTimeMs >= timeMs })
	}
	startIndex, endIndex := countEndedBefore(r.sweepTimeMs), countEndedBefore(jumpsTimeMs)
	if endIndex-startIndex <= maxFormerDurationCount {
		return
	}
	replaced := r.formerDurations[startIndex:endIndex]
	longestMs := slices.MaxFunc(replaced, func(a, b *retentionpb.FormerDuration) int { return cmp.Compare(a.DurationMs, b.DurationMs) }).DurationMs
	strictest := slices.MaxFunc(replaced, func(a, b *retentionpb.FormerDuration) int {
		return cmp.Compare(jumps.SubtractDuration(a.EndTimeMs, a.DurationMs), jumps.SubtractDuration(b.EndTimeMs, b.DurationMs))
	})
	r.formerDurations = slices.Concat(r.formerDurations[:startIndex], []*retentionpb.FormerDuration{
		{DurationMs: longestMs, EndTimeMs: strictest.EndTimeMs}, strictest, {DurationMs: longestMs, EndTimeMs: replaced[len(replaced)-1].EndTimeMs},
	}, r.formerDurations[endIndex:])
}

func (r *rule) getHorizon(nowMs uint64, jumps historyJumps) Horizon {
	horizon := r.oldest
	for _, former := range r.formerDurations {
		horizon.TimeMs = max(horizon.TimeMs, jumps.SubtractDuration(former.EndTimeMs, former.DurationMs))
	}
	horizon.TimeMs = max(horizon.TimeMs, jumps.SubtractDuration(nowMs, r.durationMs))
	if r.versioningStartTimeMs != 0 {
		horizon.TimeMs = max(horizon.TimeMs, min(jumps.SubtractDuration(nowMs, r.getAdministeredDuration()), r.versioningStartTimeMs))
	}
	return horizon
}

// getAdministeredDuration returns the duration without that of the versioning.
func (r *rule) getAdministeredDuration() uint64 {
	return max(r.requiredDurationMs, r.inheritedDurationMs)
}

func (r *rule) getLongestDuration() uint64 {
	return max(r.getAdministeredDuration(), r.versioningDurationMs)
}

func (r *rule) getRange() keyspace.Range { return keyspace.NewPrefixRange(r.prefix) }

func (r *rule) encodeRule() *retentionpb.Rule {
	return &retentionpb.Rule{
		Prefix: r.prefix, DurationMs: r.durationMs, OldestVersion: r.oldest.Version, OldestTimeMs: r.oldest.TimeMs,
		UpdateTimeMs: r.updateTimeMs, FormerDurations: slices.Clip(r.formerDurations), InheritedDurationMs: r.inheritedDurationMs,
		RequiredDurationMs: r.requiredDurationMs, VersioningDurationMs: r.versioningDurationMs, VersioningStartVersion: r.versioningStartVersion,
		VersioningStartTimeMs: r.versioningStartTimeMs,
	}
}

// ruleList is sorted by prefix.
type ruleList []*rule

func decodeRules(messages []*retentionpb.Rule) (rules ruleList) {
	for _, message := range messages {
		rules = append(rules, &rule{
			prefix: strings.Clone(message.Prefix), durationMs: message.DurationMs, updateTimeMs: message.UpdateTimeMs, startTimeMs: message.UpdateTimeMs,
			oldest: Horizon{Version: message.OldestVersion, TimeMs: message.OldestTimeMs}, formerDurations: message.FormerDurations, inheritedDurationMs: message.InheritedDurationMs,
			requiredDurationMs: message.RequiredDurationMs, versioningDurationMs: message.VersioningDurationMs, versioningStartVersion: message.VersioningStartVersion,
			versioningStartTimeMs: message.VersioningStartTimeMs,
		})
		rules[len(rules)-1].decodeFormerPurges(message.FormerPurges)
		if message.VersioningDurationMs == 0 && message.InheritedDurationMs == 0 {
			rules[len(rules)-1].requiredDurationMs = message.DurationMs
		}
	}
	return rules
}

func (l ruleList) encodeRules() (messages []*retentionpb.Rule) {
	for _, next := range l {
		messages = append(messages, next.encodeRule())
	}
	return messages
}

// countRulesBelow returns the number of rules whose prefix is below bound.
func (l ruleList) countRulesBelow(bound string) int {
	return sort.Search(len(l), func(index int) bool { return l[index].prefix >= bound })
}

// findRule returns nil if prefix has no rule.
func (l ruleList) findRule(prefix string) *rule {
	if index := l.countRulesBelow(prefix); index < len(l) && l[index].prefix == prefix {
		return l[index]
	}
	return nil
}

func (l *ruleList) findOrAddRule(prefix string) *rule {
	found := l.findRule(prefix)
	if found == nil {
		found = &rule{prefix: strings.Clone(prefix)}
		*l = slices.Insert(*l, l.countRulesBelow(prefix), found)
	}
	return found
}

// matchKey yields the rules whose prefix starts key, longest first.
func (l ruleList) matchKey(key string) iter.Seq[*rule] {
	return func(yield func(*rule) bool) {
		for candidates, rest := l, key; ; {
			count := sort.Search(len(candidates), func(index int) bool { return candidates[index].prefix > rest })
			if count == 0 {
				return
			}
			// Every other prefix of rest is also one of its nearest predecessor.
			nearest := candidates[count-1]
			candidates, rest = candidates[:count-1], rest[:keyspace.GetCommonPrefixLength(nearest.prefix, rest)]
			if len(rest) == len(nearest.prefix) && !yield(nearest) {
				return
			}
		}
	}
}

// matchRange yields, in prefix order, the rules that apply to any key of keyRange, which is not empty.
func (l ruleList) matchRange(keyRange keyspace.Range) iter.Seq[*rule] {
	return func(yield func(*rule) bool) {
		startIndex := l.countRulesBelow(keyRange.Start)
		enclosing := slices.Collect(l[:startIndex].matchKey(keyRange.Start))
		slices.Reverse(enclosing)
		for _, part := range [...]ruleList{enclosing, l[startIndex:l.countRulesBelow(keyRange.End)]} {
			for _, next := range part {
				if !yield(next) {
					return
				}
			}
		}
	}
}

// matchesAlike reports whether the same rules apply to all keys from first through last.
func (l ruleList) matchesAlike(first, last string) bool {
	if index := sort.Search(len(l), func(index int) bool { return l[index].prefix > first }); index < len(l) && l[index].prefix <= last {
		return false
	}
	for longest := range l.matchKey(first) {
		return strings.HasPrefix(last, longest.prefix)
	}
	return true
}
