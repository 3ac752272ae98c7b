package certifier

import (
	"fmt"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func TestNewerWriteLeavesTheIDUndecided(t *testing.T) {
	for _, writeCount := range []int{2, maxInlineKeyCount + 1} {
		for _, hasPrecheck := range []bool{false, true} {
			voter := newTestVoter(t, nil)
			record := newGeneratedRecord(voter.GetVersion(), 1000)
			for index := range writeCount {
				record.WriteKeys = append(record.WriteKeys, fmt.Sprintf("key-%05d", index))
			}
			submitRecord := func() Outcome {
				body := encodeBatchBody(record)
				if hasPrecheck {
					body = voter.precheckBatch(body)
				}
				return voter.applyNext(StampEntry(EntryTime{}, body)).Outcomes[0]
			}
			record.ReadKeys, record.GuardVersion = record.WriteKeys[:1], record.Snapshot
			voter.commitWrite(record.WriteKeys[1])
			requireEqual(t, "outcome of the late record", submitRecord(), Outcome{Status: StatusNewerWrite, ConflictKey: record.WriteKeys[1]})
			record.GuardVersion = voter.GetVersion()
			requireEqual(t, "outcome with a newer guard version", submitRecord(), Outcome{Status: StatusCommitted, Version: record.GuardVersion + 1})
			record.ID, record.GuardVersion = newGeneratedRecord(record.Snapshot, 1001).ID, voter.GetVersion()
			requireEqual(t, "reason after a write of a read key", submitRecord().Reason, ReasonConflict)
		}
	}
}

func TestGuardGroupReplacesOnlyItsOwnWrites(t *testing.T) {
	voter := newTestVoter(t, nil)
	snapshot := voter.GetVersion()
	for index, step := range []struct {
		group    uint64
		expected Status
	}{{7, StatusCommitted}, {7, StatusCommitted}, {8, StatusNewerWrite}, {0, StatusNewerWrite}, {7, StatusCommitted}, {7, StatusNewerWrite}} {
		if index == 5 {
			voter.commitWrite("key")
		}
		record := newGeneratedRecord(snapshot, uint64(1000+index))
		record.WriteKeys, record.GuardVersion, record.GuardGroup = []string{"key"}, snapshot, step.group
		outcome := voter.applyNext(StampEntry(EntryTime{}, encodeBatchBody(record))).Outcomes[0]
		requireEqual(t, fmt.Sprint("status of record ", index), outcome.Status, step.expected)
	}
}

func TestGuardRangesRefuseOnlyForTheirOwnKeys(t *testing.T) {
	for _, writeCount := range []int{1, maxInlineKeyCount + 1} {
		voter := newTestVoter(t, nil)
		for number := range 20 {
			record := newGeneratedRecord(voter.GetVersion(), uint64(1000+number))
			for index := range writeCount {
				record.WriteKeys = append(record.WriteKeys, fmt.Sprintf("key-%05d", index))
			}
			for index := range 10 {
				key := fmt.Sprintf("guarded/%02d/", 2*index)
				record.GuardRanges = append(record.GuardRanges, keyspace.Range{Start: key, End: keyspace.GetSuccessor(key)})
			}
			record.GuardVersion = record.Snapshot
			expected := Outcome{Status: StatusNewerWrite, ConflictKey: fmt.Sprintf("guarded/%02d/", number)}
			if voter.commitWrite(expected.ConflictKey); number%2 == 1 {
				expected = Outcome{Status: StatusCommitted, Version: voter.GetVersion() + 1}
			}
			requireEqual(t, "outcome", voter.applyNext(StampEntry(EntryTime{}, voter.precheckBatch(encodeBatchBody(record)))).Outcomes[0], expected)
		}
	}
}

func TestVerdictLogRetainsEveryStatus(t *testing.T) {
	for status := range StatusWithheld {
		var log verdictLog
		expected := verdict{status: status, reason: reasonExpired, conflictIndex: 3}
		log.add(1, 2, expected)
		log.replay = log.data
		requireEqual(t, "replayed verdict", log.takeReplayed(1, 2), expected)
	}
}
