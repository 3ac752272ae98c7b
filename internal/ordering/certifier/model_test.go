package certifier

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

type modelDecision struct {
	outcome Outcome
	// version is the newest commit just after the decision.
	version uint64
}

// model is a certifier that never forgets and checks by brute force. It is given the floors.
type model struct {
	version      uint64
	lastWrites   map[string]uint64
	decisions    map[TransactionID]modelDecision
	sentRecords  []Record
	supersededAt []supersession // indexed by version - 1
	keyCount     uint64
}

type supersession struct{ timeMs, keyCountBefore uint64 }

func newModel() *model {
	return &model{version: keyspace.InitialVersion, lastWrites: map[string]uint64{}, decisions: map[TransactionID]modelDecision{}}
}

func (m *model) lookUpOutcome(id TransactionID, marks *topologypb.Watermarks) Outcome {
	if decision, isDecided := m.decisions[id]; isDecided && (id.Snapshot == 0 || decision.version >= marks.OutcomeFloor) {
		decision.outcome.IsDuplicate = true
		return decision.outcome
	}
	if id.Snapshot != 0 && id.Snapshot < marks.OutcomeFloor {
		return Outcome{Status: StatusExpired}
	}
	return Outcome{}
}

func (m *model) hasConflict(keys []string, ranges keyspace.RangeSet, snapshot uint64) bool {
	for key, version := range m.lastWrites {
		if version > snapshot && (slices.Contains(keys, key) || ranges.Contains(key)) {
			return true
		}
	}
	return false
}

// checkRecord decides record under marks and compares the result with actual.
func (m *model) checkRecord(t testingT, record Record, marks *topologypb.Watermarks, actual Outcome) {
	expected := m.lookUpOutcome(record.ID, marks)
	abort := func(reason Reason) Outcome {
		return Outcome{Status: StatusAborted, Reason: reason, WritesDigest: record.WritesDigest}
	}
	switch {
	case expected.IsDuplicate:
	case record.Snapshot == 0 || max(record.Snapshot, record.ID.Snapshot) > m.version:
		expected = Outcome{Status: StatusInvalid}
	case record.ID.Snapshot != 0 && record.Snapshot < marks.OutcomeFloor || expected.Status == StatusExpired:
		expected = Outcome{Status: StatusExpired}
	case record.IsResolve:
		expected = Outcome{Status: StatusAborted, Reason: ReasonResolved}
	case record.Snapshot < marks.ConflictFloor:
		expected = abort(ReasonSnapshotTooOld)
	case record.HasUploads && record.OldestLeaseEpoch < marks.LeaseFloor:
		expected = abort(ReasonUploadExpired)
	case m.hasConflict(record.ReadKeys, record.ReadRanges, record.Snapshot):
		expected = abort(ReasonConflict)
		isRead := slices.Contains(record.ReadKeys, actual.ConflictKey) || slices.Contains(record.ReadRanges, actual.ConflictRange)
		if !isRead || !m.hasConflict([]string{actual.ConflictKey}, keyspace.NewRangeSet(actual.ConflictRange), record.Snapshot) {
			t.Fatalf("outcome %+v does not name an overwritten read of %+v", actual, record)
		}
		actual.ConflictKey, actual.ConflictRange = "", keyspace.Range{}
	default:
		m.version++
		m.supersededAt = append(m.supersededAt, supersession{timeMs: marks.LogTimeMs, keyCountBefore: m.keyCount})
		m.keyCount += uint64(len(record.WriteKeys))
		for _, key := range record.WriteKeys {
			m.lastWrites[key] = m.version
		}
		expected = Outcome{Status: StatusCommitted, Version: m.version, WritesDigest: record.WritesDigest}
	}
	requireEqual(t, fmt.Sprintf("outcome of %+v", record), actual, expected)
	if !expected.IsDuplicate && (expected.Status == StatusCommitted || expected.Status == StatusAborted) {
		if earlier, isDecided := m.decisions[record.ID]; isDecided {
			t.Fatalf("record %+v was decided again after %+v", record, earlier)
		}
		m.decisions[record.ID] = modelDecision{outcome: expected, version: m.version}
	}
}

// getFloor returns the oldest version that is current or was superseded within both limits.
func (m *model) getFloor(nowMs, windowMs, keyLimit uint64) uint64 {
	version := m.version
	for version > keyspace.InitialVersion {
		if event := m.supersededAt[version-2]; nowMs-event.timeMs > windowMs || m.keyCount-event.keyCountBefore > keyLimit {
			break
		}
		version--
	}
	return version
}

func generateKey(random *rand.Rand) string {
	segments := []string{"a", "b", "ab", "/", "/", "0", ".", "é"}
	key := ""
	for range 1 + random.IntN(5) {
		key += segments[random.IntN(len(segments))]
	}
	return key
}

func generateKeys(random *rand.Rand, maxCount int) []string {
	keys := make([]string, random.IntN(maxCount+1))
	for index := range keys {
		keys[index] = generateKey(random)
	}
	return keys
}

func sortDistinct(keys []string) []string {
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (m *model) generateRecord(random *rand.Rand) Record {
	if len(m.sentRecords) > 0 && random.IntN(5) == 0 {
		record := m.sentRecords[len(m.sentRecords)-1-random.IntN(1+random.IntN(len(m.sentRecords)))]
		switch random.IntN(5) {
		case 0:
			record.IsResolve = !record.IsResolve
		case 1:
			record.Snapshot = m.version
		}
		return record
	}
	age := random.Uint64N(1 + min(m.version+1, 1<<random.IntN(9)))
	record := newGeneratedRecord(m.version+1-age, random.Uint64())
	if random.IntN(3) == 0 {
		record.ID = NewTransactionID("user", fmt.Sprint("chosen-", random.Uint64()))
	}
	record.IsResolve = random.IntN(20) == 0
	record.WriteKeys = sortDistinct(generateKeys(random, 5))
	record.ReadKeys = sortDistinct(append(generateKeys(random, 3), record.WriteKeys[:random.IntN(len(record.WriteKeys)+1)]...))
	var ranges []keyspace.Range
	for _, key := range generateKeys(random, 2) {
		ranges = append(ranges, [...]keyspace.Range{keyspace.NewPrefixRange(key), {Start: key, End: key + generateKey(random)}, {Start: key, End: generateKey(random)}}[random.IntN(3)])
	}
	record.ReadRanges = keyspace.NewRangeSet(ranges...)
	record.HasUploads, record.OldestLeaseEpoch = random.IntN(8) == 0, random.Uint64N(300)
	record.WritesDigest[random.IntN(8)] = byte(random.Uint32())
	m.sentRecords = append(m.sentRecords, record)
	return record
}

func generateSettings(random *rand.Rand) *topologypb.Settings {
	generateWindow := func() uint64 { return 1 + random.Uint64N(1000<<random.IntN(10)) }
	return &topologypb.Settings{
		ConflictWindowMs: 1 + random.Uint64N(30_000), ConflictKeyLimit: 1 + random.Uint64N(1000), ReadWindowMs: generateWindow(),
		OutcomeRetentionMs: generateWindow(), JournalRetentionMs: generateWindow(), UploadLeaseMs: generateWindow(),
	}
}

func generateCommand(random *rand.Rand, marks *topologypb.Watermarks, epoch uint64, canChangeSettings bool) any {
	pinID, ttlMs := fmt.Sprint("pin-", random.IntN(4)), random.Uint64N(20_000)
	switch choice := random.IntN(12); {
	case choice == 0 && canChangeSettings:
		return &certifierpb.SetMap{Map: &topologypb.ClusterMap{Epoch: epoch + random.Uint64N(3), Settings: generateSettings(random)}}
	case choice == 1:
		return &certifierpb.SetPin{
			Id: pinID, Owner: "user", Range: topology.EncodeRange(keyspace.NewPrefixRange(generateKey(random))),
			Version: random.Uint64N(marks.Version + 2), TtlMs: ttlMs,
		}
	case choice == 2:
		return &certifierpb.RemovePin{Id: pinID}
	case choice == 3:
		return &certifierpb.HoldLease{Epoch: random.Uint64N(marks.LogTimeMs/1000 + 1), TtlMs: ttlMs}
	case choice < 8:
		return &certifierpb.SetFeedFloor{Version: marks.FeedFloor + random.Uint64N(marks.Version-marks.FeedFloor+3)}
	}
	return &certifierpb.Tick{}
}
