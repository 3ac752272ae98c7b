package certifier

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology"
)

func newVoterWithMemory(t *testing.T, memoryBytes int64) *testVoter {
	voter := newTestVoter(t, nil)
	requireNoError(t, voter.Close())
	voter.config.MemoryBytes = memoryBytes
	voter.open()
	return voter
}

func (v *testVoter) measureHistoryBytes(t *testing.T) int {
	v.history.drainDeferred(t.Context())
	lock := v.history.lockInBackground()
	defer lock.release()
	return v.history.getMemoryBytes()
}

func formatKeys(format string, count int) []string {
	keys := make([]string, count)
	for index := range keys {
		keys[index] = fmt.Sprintf(format, index)
	}
	return keys
}

func TestLeaderKeepsTheHistoryOfAllVotersWithinItsBudget(t *testing.T) {
	// The follower's own budget is larger, and must not affect its decisions.
	requireHistoryWithinMinBudget(t, newVoterWithMemory(t, 1), newVoterWithMemory(t, 2*historyMemoryDivisor*minHistoryBudgetBytes))
}

func TestLeaderUsesTheBudgetOfTheSmallestVoter(t *testing.T) {
	leader := newVoterWithMemory(t, 64<<30)
	requireNoError(t, leader.Close())
	leader.config.GetSmallestVoter = func() topology.MemoryLimit { return topology.MemoryLimit{NodeID: 2, ByteCount: 1} }
	leader.open()
	requireHistoryWithinMinBudget(t, leader, newVoterWithMemory(t, 1))
}

func requireHistoryWithinMinBudget(t *testing.T, leader, follower *testVoter) {
	decideRecord := func(record Record) (outcome Outcome) {
		body := EncodeRuns(Run{Records: [][]byte{AppendRecord(nil, &record)}})
		requireNoError(t, leader.PrecheckBatch(t.Context(), body, func(body []byte) error {
			expected, actual := leader.applyNext(StampEntry(EntryTime{}, body)), follower.applyNext(StampEntry(EntryTime{}, body))
			if len(expected.Outcomes) > 0 {
				outcome = expected.Outcomes[0]
				requireEqual(t, "outcome of the follower", actual.Outcomes[0], outcome)
			}
			return expected.Err
		}))
		requireEqual(t, "conflict floor of the follower", follower.GetWatermarks().ConflictFloor, leader.GetWatermarks().ConflictFloor)
		return outcome
	}
	const commitCount = 60
	var keys []string
	for index := range uint64(commitCount) {
		// A record stores the common tail once, and the history stores it for each key. Every other record is bulk.
		keys = formatKeys(fmt.Sprint(index, "/%04d", strings.Repeat("t", 1000)), 1000+int(index%2)*maxInlineKeyCount)
		record := newGeneratedRecord(leader.GetVersion(), index)
		record.WriteKeys = keys
		requireEqual(t, "status at a fresh snapshot", decideRecord(record).Status, StatusCommitted)
		if actual := max(leader.measureHistoryBytes(t), follower.measureHistoryBytes(t)); actual > 2*minHistoryBudgetBytes {
			t.Fatalf("the history has %d bytes after commit %d, and a budget of %d", actual, index, minHistoryBudgetBytes)
		}
	}
	for snapshot, expected := range map[uint64]Reason{2: ReasonSnapshotTooOld, leader.GetVersion() - 4: ReasonConflict} {
		record := newGeneratedRecord(snapshot, commitCount)
		record.ReadKeys = keys[len(keys)-1:]
		requireEqual(t, fmt.Sprint("reason at snapshot ", snapshot), decideRecord(record).Reason, expected)
	}
}

// A log of an earlier release has no RaiseConflictFloor, so its records must fit as they are.
func TestRecordOfDeepKeysIsAppliedWithinTheBudget(t *testing.T) {
	voter := newVoterWithMemory(t, 1)
	record := newGeneratedRecord(1, 0)
	record.WriteKeys = formatKeys(strings.Repeat("n", 964)+"/%05d"+strings.Repeat("/a", 15), 20_000)
	requireEqual(t, "status", voter.applyRecord(record).Status, StatusCommitted)
	if actual := voter.measureHistoryBytes(t); actual > minHistoryBudgetBytes/4 {
		t.Errorf("the history has %d bytes, expected at most %d", actual, minHistoryBudgetBytes/4)
	}
	reader := newGeneratedRecord(1, 1)
	reader.ReadKeys = record.WriteKeys[12_345:][:1]
	requireEqual(t, "conflict key", voter.applyRecord(reader).ConflictKey, reader.ReadKeys[0])
}
