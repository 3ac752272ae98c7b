package retention

import (
	"iter"
	"math"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

// latestSnapshot is the snapshot at which every purge applies.
const latestSnapshot = math.MaxUint64

// listPurgeCommits yields the commits of a purge, newest first.
func (r *rule) listPurgeCommits() iter.Seq[Horizon] {
	return func(yield func(Horizon) bool) {
		hasNext := yield(Horizon{Version: r.oldest.Version, TimeMs: r.updateTimeMs})
		for index := len(r.formerPurges) - 1; hasNext && index >= 0; index-- {
			hasNext = yield(r.formerPurges[index])
		}
	}
}

// findPurgeBefore returns the newest commit of a purge before timeMs and at or below snapshot, or the zero value.
func (r *rule) findPurgeBefore(timeMs uint64, snapshot keyspace.Version) Horizon {
	for commit := range r.listPurgeCommits() {
		if commit.TimeMs < timeMs && commit.Version <= snapshot {
			return commit
		}
	}
	return Horizon{}
}

// getPurgeHorizon returns the oldest state that the purges through snapshot leave. If those are unknown, all purges
// apply, because an earlier one may have erased rows.
func (r *rule) getPurgeHorizon(snapshot keyspace.Version) Horizon {
	if r.oldest.Version <= snapshot {
		return r.oldest
	}
	if commit := r.findPurgeBefore(math.MaxUint64, snapshot); commit.Version != 0 || r.hasAllPurges {
		return Horizon{Version: commit.Version}
	}
	return r.oldest
}

// forgetSweptPurges drops the commits before the last one that a sweep has applied. No pin may precede that sweep.
func (r *rule) forgetSweptPurges() {
	sweptVersion, count := r.findPurgeBefore(r.sweepTimeMs, latestSnapshot).Version, len(r.formerPurges)
	r.formerPurges = slices.DeleteFunc(r.formerPurges, func(commit Horizon) bool { return commit.Version < sweptVersion })
	r.hasAllPurges = r.hasAllPurges && len(r.formerPurges) == count
}

// encodePurges is encodeRules with the former commits of each purge.
func (l ruleList) encodePurges() []*retentionpb.Rule {
	messages := l.encodeRules()
	for index, purge := range l {
		former := &retentionpb.FormerPurges{IsComplete: purge.hasAllPurges}
		for _, commit := range purge.formerPurges {
			former.Versions, former.TimesMs = append(former.Versions, commit.Version), append(former.TimesMs, commit.TimeMs)
		}
		if former.SizeVT() > 0 {
			messages[index].FormerPurges = former
		}
	}
	return messages
}

func (r *rule) decodeFormerPurges(former *retentionpb.FormerPurges) {
	if former == nil || len(former.Versions) != len(former.TimesMs) {
		return
	}
	r.hasAllPurges = former.IsComplete
	for index, version := range former.Versions {
		r.formerPurges = append(r.formerPurges, Horizon{Version: version, TimeMs: former.TimesMs[index]})
	}
}
