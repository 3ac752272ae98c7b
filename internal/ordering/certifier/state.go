package certifier

import (
	"cmp"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/pintable"
)

const (
	// initialLogIndex is the index of the state before any entry.
	initialLogIndex              = 1
	maxBundleFloorCandidateCount = 256
	millisecondsPerLeaseEpoch    = 1000
)

// state is the replicated state without the conflict history and the outcomes. Its methods are
// pure. The map, the slice of pins and each pin are immutable, since readers share them.
type state struct {
	*certifierpb.State
	// settings are those of Map, with the default in place of each zero.
	settings *topologypb.Settings
	pins     *pintable.Table
	tokens   *tokentable.Table

	// isLegacyEntry describes the entry that is being applied.
	isLegacyEntry bool
}

func newInitialState(clusterMap *topologypb.ClusterMap) *certifierpb.State {
	const version = keyspace.InitialVersion
	return &certifierpb.State{
		Map: clusterMap, ChosenIdFloor: version,
		Watermarks: &topologypb.Watermarks{
			LogIndex: initialLogIndex, Version: version, ConflictFloor: version, ReadFloor: version,
			FeedFloor: version, BundleFloor: version, OutcomeFloor: version, JournalFloor: version,
		},
		KeyWindow:      &certifierpb.Window{Floor: version},
		ConflictWindow: &certifierpb.Window{Floor: version},
		ReadWindow:     &certifierpb.Window{Floor: version},
		OutcomeWindow:  &certifierpb.Window{Floor: version},
		JournalWindow:  &certifierpb.Window{Floor: version},
	}
}

func newState(message *certifierpb.State, checkpoint *certifierpb.Checkpoint) state {
	return state{State: message, settings: resolveSettings(message.Map), pins: decodePins(checkpoint.GetPins()), tokens: tokentable.Decode(checkpoint.GetTokens())}
}

func resolveSettings(clusterMap *topologypb.ClusterMap) *topologypb.Settings {
	given, defaults := clusterMap.GetSettings(), topology.NewDefaultSettings()
	return &topologypb.Settings{
		ConflictWindowMs:   cmp.Or(given.GetConflictWindowMs(), defaults.ConflictWindowMs),
		ConflictKeyLimit:   cmp.Or(given.GetConflictKeyLimit(), defaults.ConflictKeyLimit),
		ReadWindowMs:       cmp.Or(given.GetReadWindowMs(), defaults.ReadWindowMs),
		OutcomeRetentionMs: cmp.Or(given.GetOutcomeRetentionMs(), defaults.OutcomeRetentionMs),
		JournalRetentionMs: cmp.Or(given.GetJournalRetentionMs(), defaults.JournalRetentionMs),
		UploadLeaseMs:      cmp.Or(given.GetUploadLeaseMs(), defaults.UploadLeaseMs),
	}
}

// beginEntry advances log time, so that the entry is decided under the floors of its own time.
func (s *state) beginEntry(index, elapsedMs uint64, isLegacyEntry bool) {
	marks := s.Watermarks
	s.isLegacyEntry = isLegacyEntry
	marks.LogIndex = index
	if elapsedMs == 0 {
		return
	}
	marks.LogTimeMs += elapsedMs
	s.removeExpiredPins()
	if marks.LogTimeMs%pinSweepIntervalMs < elapsedMs {
		s.advancePinSweep()
	}
	s.removeExpiredLeaseHolds()
	s.advanceFloors()
}

// finishEntry accounts for the commits above previousVersion and for any command.
func (s *state) finishEntry(previousVersion uint64) {
	if now, version := s.Watermarks.LogTimeMs, s.Watermarks.Version; version > previousVersion {
		recordCommit(s.KeyWindow, s.settings.ConflictKeyLimit, s.WrittenKeyCount, version)
		recordCommit(s.ConflictWindow, s.settings.ConflictWindowMs, now, version)
		recordCommit(s.ReadWindow, s.settings.ReadWindowMs, now, version)
		recordCommit(s.OutcomeWindow, s.settings.OutcomeRetentionMs, now, version)
		recordCommit(s.JournalWindow, s.settings.JournalRetentionMs, now, version)
	}
	s.advanceFloors()
	s.advanceBundleFloor()
}

func (s *state) advanceFloors() {
	marks, settings, now := s.Watermarks, s.settings, s.Watermarks.LogTimeMs
	marks.ConflictFloor = max(
		advanceWindow(s.ConflictWindow, settings.ConflictWindowMs, now),
		advanceWindow(s.KeyWindow, settings.ConflictKeyLimit, s.WrittenKeyCount))
	marks.ReadFloor = min(advanceWindow(s.ReadWindow, settings.ReadWindowMs, now), marks.ConflictFloor)
	marks.OutcomeFloor = min(advanceWindow(s.OutcomeWindow, settings.OutcomeRetentionMs, now), marks.ConflictFloor)
	if s.isLegacyEntry {
		s.ChosenIdFloor = marks.OutcomeFloor
	}
	marks.OutcomeFloor = max(marks.OutcomeFloor, s.ChosenIdFloor)
	marks.JournalFloor = advanceWindow(s.JournalWindow, settings.JournalRetentionMs, now)
	s.advanceLeaseFloors()
	for _, check := range s.Map.GetUploadChecks() {
		if check.StartMs <= now {
			marks.CheckedLeaseEpoch = max(marks.CheckedLeaseEpoch, check.LeaseEpoch)
		}
	}
}

// advanceBundleFloor adopts the conflict floor of the latest sampled index whose version the feed
// floor has reached. After that index no batch below that floor could commit, and every commit up
// to that index is durable in the shards.
func (s *state) advanceBundleFloor() {
	marks, candidates := s.Watermarks, s.BundleFloorCandidates
	latestFloor := marks.BundleFloor
	if count := len(candidates); count > 0 {
		latestFloor = candidates[count-1].ConflictFloor
	}
	if marks.ConflictFloor > latestFloor {
		candidates = append(candidates[:min(len(candidates), maxBundleFloorCandidateCount-1)],
			&certifierpb.BundleFloorCandidate{Version: marks.Version, ConflictFloor: marks.ConflictFloor})
	}
	count := 0
	for ; count < len(candidates) && candidates[count].Version <= marks.FeedFloor; count++ {
		marks.BundleFloor = candidates[count].ConflictFloor
	}
	s.BundleFloorCandidates = slices.Delete(candidates, 0, count)
}

// copyWatermarks returns a copy that later entries do not modify.
func (s *state) copyWatermarks() *topologypb.Watermarks {
	marks := s.Watermarks
	return &topologypb.Watermarks{
		LogIndex: marks.LogIndex, Version: marks.Version, LogTimeMs: marks.LogTimeMs, CommitTimeMs: marks.CommitTimeMs, TimeJumps: marks.TimeJumps,
		ConflictFloor: marks.ConflictFloor, ReadFloor: marks.ReadFloor, FeedFloor: marks.FeedFloor,
		BundleFloor: marks.BundleFloor, LeaseFloor: marks.LeaseFloor, OutcomeFloor: marks.OutcomeFloor,
		UnheldLeaseFloor: marks.UnheldLeaseFloor, HeldEpochs: marks.HeldEpochs, CheckedLeaseEpoch: marks.CheckedLeaseEpoch,
		JournalFloor: marks.JournalFloor, Pins: marks.Pins, Holds: marks.Holds, LastGapEnd: marks.LastGapEnd,
		EntryTerm: marks.EntryTerm, TermEnds: marks.TermEnds, TokenRevision: marks.TokenRevision, QuotaVersion: marks.QuotaVersion,
		RestoreFenceEpoch: s.Map.GetRestoreFenceEpoch(),
	}
}
