package retention

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

// ErrNoRetention reports that no single retention covers a range.
var ErrNoRetention = errors.New("no retention covers the range")

// Table has the retentions and purges of the cluster. The zero value is empty. It is safe for concurrent use.
type Table struct {
	mutex         sync.RWMutex
	rules, purges ruleList
	erasures      erasureSet
	// jumps are those before the commit time jumpsTimeMs.
	jumps           topology.TimeJumps
	jumpsTimeMs     uint64
	hasRules        atomic.Bool
	lastPurgeTimeMs atomic.Uint64
	lastImport      atomic.Pointer[retentionpb.Import]
	// undoLog grows only after EnableUndoLog. Its elements are immutable.
	undoLog          []*retentionpb.UndoRecord
	isUndoLogEnabled bool
}

const (
	durationMetadataName = "duration-ms"
	// maxExportedRuleCount rules take about 1 MiB with the longest prefixes.
	maxExportedRuleCount = 1024
)

// FormatRuleMetadata returns the metadata of a key under keyspace.RetentionRulePrefix.
func FormatRuleMetadata(durationMs uint64) map[string]string {
	return map[string]string{durationMetadataName: strconv.FormatUint(durationMs, 10)}
}

// ParseRuleMetadata is the inverse of FormatRuleMetadata.
func ParseRuleMetadata(metadata map[string]string) (durationMs uint64, err error) {
	return strconv.ParseUint(metadata[durationMetadataName], 10, 64)
}

// HasRules reports whether any prefix has a retention, or had one and may still have rows.
func (t *Table) HasRules() bool { return t.hasRules.Load() }

// GetLastPurgeTimeMs returns the time of the newest purge, or 0.
func (t *Table) GetLastPurgeTimeMs() uint64 { return t.lastPurgeTimeMs.Load() }

// ObserveWatermarks must precede each use of their commit time as the current time.
func (t *Table) ObserveWatermarks(marks *topologypb.Watermarks) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if marks.CommitTimeMs > t.jumpsTimeMs {
		t.jumps, t.jumpsTimeMs = marks.TimeJumps, marks.CommitTimeMs
	}
}

// Encode returns nil for an empty table with an empty undo log.
func (t *Table) Encode() *retentionpb.Table {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if len(t.rules)+len(t.purges)+len(t.undoLog) == 0 && t.GetLastPurgeTimeMs() == 0 && t.GetErasureBytes() == 0 && t.GetImport() == nil {
		return nil
	}
	return &retentionpb.Table{
		Rules: t.rules.encodeRules(), Purges: t.purges.encodePurges(), LastPurgeTimeMs: t.GetLastPurgeTimeMs(), Erasures: t.erasures.encodeErasures(), Import: t.GetImport(),
		UndoLog: slices.Clone(t.undoLog),
	}
}

// ReplaceRules makes t equal to encoded, which may be nil.
func (t *Table) ReplaceRules(encoded *retentionpb.Table) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.rules, t.purges = decodeRules(encoded.GetRules()), decodeRules(encoded.GetPurges())
	t.erasures.replaceErasures(encoded.GetErasures())
	t.undoLog = (&retentionpb.Table{UndoLog: encoded.GetUndoLog()}).CloneVT().UndoLog
	t.lastImport.Store(encoded.GetImport())
	t.lastPurgeTimeMs.Store(encoded.GetLastPurgeTimeMs())
	t.hasRules.Store(len(t.rules) > 0)
}

// ApplyCommits applies the mutations in keyspace.RetentionRange, and reports whether there is one.
func (t *Table) ApplyCommits(commits []object.Commit) (isChanged bool) {
	for index := range commits {
		commit := &commits[index]
		for position := len(commit.Mutations) - 1; position >= 0 && commit.Mutations[position].Key >= keyspace.RetentionRange.Start; position-- {
			if mutation := commit.Mutations[position]; mutation.Key < keyspace.RetentionRange.End {
				record := t.beginUndoRecord(mutation.Key, commit.Version)
				t.applyMutation(mutation, commit)
				t.applyImportStep(commit, mutation)
				t.finishUndoRecord(record)
				isChanged = true
			}
		}
	}
	return isChanged
}

func hasMutation(commit *object.Commit, key string) bool {
	_, isWritten := slices.BinarySearchFunc(commit.Mutations, key, func(mutation object.Mutation, key string) int { return strings.Compare(mutation.Key, key) })
	return isWritten
}

// findPurgeBound returns the oldest state that the purge in commit leaves.
func findPurgeBound(commit *object.Commit) Horizon {
	for _, mutation := range commit.Mutations {
		if version, timeMs, isBound := keyspace.ParsePurgeBoundKey(mutation.Key); isBound {
			return Horizon{Version: version, TimeMs: timeMs}
		}
	}
	return Horizon{Version: commit.Version, TimeMs: commit.TimeMs}
}

// applyMutation ignores a malformed rule.
func (t *Table) applyMutation(mutation object.Mutation, source *object.Commit) {
	commit := Horizon{Version: source.Version, TimeMs: source.TimeMs}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if prefix, isPurge := strings.CutPrefix(mutation.Key, keyspace.PurgePrefix); isPurge {
		purge := t.purges.findOrAddRule(prefix)
		if purge.oldest.Version == 0 {
			purge.hasAllPurges = true
		} else {
			purge.formerPurges = append(purge.formerPurges, Horizon{Version: purge.oldest.Version, TimeMs: purge.updateTimeMs})
		}
		purge.oldest.raiseTo(findPurgeBound(source))
		purge.updateTimeMs = commit.TimeMs
		t.lastPurgeTimeMs.Store(commit.TimeMs)
	}
	if erasure, isErasure := keyspace.ParseErasureKey(mutation.Key, commit.Version); isErasure {
		t.erasures.addErasure(erasure, commit)
	}
	if start, isStart := keyspace.ParseVersioningTimeKey(mutation.Key); isStart {
		t.applyVersioningStart(start, commit.TimeMs)
	}
	prefix, isRequired := strings.CutPrefix(mutation.Key, keyspace.RetentionRulePrefix)
	isRule := isRequired
	if !isRequired {
		prefix, isRule = keyspace.ParseVersioningRuleKey(mutation.Key)
	}
	durationMs, err := parseRuleDuration(mutation)
	if !isRule || err != nil {
		return
	}
	changed := t.rules.findOrAddRule(prefix)
	t.hasRules.Store(true)
	switch {
	case isRequired:
		changed.setAdministeredDuration(&changed.requiredDurationMs, durationMs, commit.TimeMs)
	case changed.versioningDurationMs == 0:
		changed.versioningDurationMs, changed.versioningStartVersion, changed.versioningStartTimeMs = durationMs, commit.Version, 0
		// A restore imports that time with the horizons.
		if durationMs > 0 && hasMutation(source, keyspace.VersioningStartKey) && !t.GetImport().GetIsInProgress() {
			changed.versioningStartTimeMs = commit.TimeMs
		}
	default:
		changed.versioningDurationMs = durationMs
	}
	t.updateDurations(prefix, commit, hasMutation(source, keyspace.RetentionInheritanceKey))
}

func parseRuleDuration(mutation object.Mutation) (durationMs uint64, err error) {
	if mutation.IsDelete() {
		return 0, nil
	}
	var descriptor object.Descriptor
	if err := descriptor.DecodeHeader(mutation.Descriptor); err != nil {
		return 0, err
	}
	return ParseRuleMetadata(descriptor.Metadata)
}

// findRecordedPrefix returns a retention under which the write of key at version gets a row. In S3, the delete of an
// absent key is a version too.
func (t *Table) findRecordedPrefix(key string, version keyspace.Version, isDeleteOfAbsentKey bool) (prefix string, isRecorded bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for matching := range t.rules.matchKey(key) {
		if matching.durationMs > 0 && (!isDeleteOfAbsentKey || matching.versioningDurationMs > 0 && version > matching.versioningStartVersion) {
			return matching.prefix, version > t.GetImport().GetStartVersion()
		}
	}
	return "", false
}

// ListRules returns the retentions that request selects, with their horizons at nowMs.
func (t *Table) ListRules(request *retentionpb.RulesRequest, nowMs uint64) (rules []*retentionpb.Rule) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for matching := range t.rules.matchRange(keyspace.NewPrefixRange(request.Prefix)) {
		if len(rules) == int(request.Limit) || keyspace.IsHidden(request.Prefix) {
			break
		}
		if matching.durationMs == 0 || matching.prefix < request.Start || matching.isOnlyInherited() && !request.IsCoveringOnly {
			continue
		}
		current := *matching
		current.oldest = matching.getHorizon(nowMs, t.getJumps())
		for purge := range t.purges.matchKey(matching.prefix) {
			current.oldest.raiseTo(purge.getPurgeHorizon(cmp.Or(request.PurgeSnapshot, latestSnapshot)))
		}
		if !request.IsCoveringOnly || current.oldest.Version <= request.Through {
			rules = append(rules, current.encodeRule())
		}
	}
	return rules
}

// ExportHorizons returns the rules of keyRange, which tell the receiver of its rows what the replica has erased.
func (t *Table) ExportHorizons(keyRange keyspace.Range) (rules []*retentionpb.Rule) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for matching := range t.rules.matchRange(keyRange) {
		rules = append(rules, matching.encodeRule())
	}
	return rules
}

// SplitByRules returns consecutive parts of keyRange in which at most maxExportedRuleCount rules begin, so that
// ExportHorizons of each fits a message. It returns nil if no rule applies to keyRange, which is not empty.
func (t *Table) SplitByRules(keyRange keyspace.Range) (parts []keyspace.Range) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	ruleCount := 0
	for matching := range t.rules.matchRange(keyRange) {
		if ruleCount++; ruleCount%maxExportedRuleCount == 0 && matching.prefix > keyRange.Start {
			parts = append(parts, keyspace.Range{Start: keyRange.Start, End: matching.prefix})
			keyRange.Start = matching.prefix
		}
	}
	if ruleCount == 0 {
		return nil
	}
	return append(parts, keyRange)
}

// ImportHorizons takes the result of ExportHorizons for keyRange, of a replica that has applied no more commits than this one.
func (t *Table) ImportHorizons(keyRange keyspace.Range, rules []*retentionpb.Rule) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	imported := decodeRules(rules)
	for own := range t.rules.matchRange(keyRange) {
		// A later commit may have given own the horizon of an enclosing rule. Each erasure of a row has raised all of those.
		var lowest *Horizon
		for exported := range imported.matchKey(own.prefix) {
			lowest = cmp.Or(lowest, new(exported.oldest))
			lowest.Version, lowest.TimeMs = min(lowest.Version, exported.oldest.Version), min(lowest.TimeMs, exported.oldest.TimeMs)
		}
		if lowest != nil {
			own.oldest.raiseTo(*lowest)
		}
	}
}

// coverage is the Horizon of a range, and the retention or purge that sets it.
type coverage struct {
	Horizon
	prefix  string
	isPurge bool
}

// findCoverage returns ErrNoRetention, or what is readable at nowMs in all of keyRange, which is not empty.
func (t *Table) findCoverage(keyRange keyspace.Range, nowMs uint64) (coverage, error) {
	return t.findCoverageAtSnapshot(keyRange, nowMs, latestSnapshot)
}

// findCoverageAtSnapshot is findCoverage without the purges above snapshot.
func (t *Table) findCoverageAtSnapshot(keyRange keyspace.Range, nowMs uint64, snapshot keyspace.Version) (found coverage, err error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	err = ErrNoRetention
	for matching := range t.rules.matchKey(keyRange.Start) {
		horizon := matching.getHorizon(nowMs, t.getJumps())
		isOlder := err != nil || horizon.TimeMs < found.TimeMs || horizon.TimeMs == found.TimeMs && horizon.Version < found.Version
		if isOlder && matching.durationMs > 0 && matching.getRange().Covers(keyRange) {
			found, err = coverage{Horizon: horizon, prefix: matching.prefix}, nil
		}
	}
	for purge := range t.purges.matchRange(keyRange) {
		horizon := purge.getPurgeHorizon(snapshot)
		if horizon.Version > found.Version && horizon.TimeMs >= found.TimeMs {
			found.prefix, found.isPurge = purge.prefix, true
		}
		found.raiseTo(horizon)
	}
	return found, err
}

// newTooOldError refuses a read at point, which names a version or a time.
func (c coverage) newTooOldError(point string) error {
	cause := "is outside the retention"
	if c.isPurge {
		cause = "precedes the purge"
	}
	err := errcode.New(errcode.SnapshotTooOld, "%s %s of prefix %q; the history begins at %s", point, cause, c.prefix, FormatTime(c.TimeMs))
	err.OldestVersion = c.Version
	return err
}

func (c coverage) newVersionError(version keyspace.Version) error {
	return c.newTooOldError("version " + strconv.FormatUint(version, 10))
}

// FormatTime returns a Unix time in the form of RFC 3339.
func FormatTime(timeMs uint64) string {
	return time.UnixMilli(int64(timeMs)).UTC().Format(time.RFC3339Nano)
}

// CheckPurges returns SnapshotTooOld if a commit in (version, snapshot] has purged a key of keyRange, which is not empty.
func (t *Table) CheckPurges(keyRange keyspace.Range, version, snapshot keyspace.Version) error {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for purge := range t.purges.matchRange(keyRange) {
		for commit := range purge.listPurgeCommits() {
			if version < commit.Version && commit.Version <= snapshot {
				return coverage{Horizon: purge.oldest, prefix: purge.prefix, isPurge: true}.newVersionError(version)
			}
		}
	}
	return nil
}
