package certifier

import (
	"fmt"
	"testing"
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

func TestVerdictLogRetainsEveryStatus(t *testing.T) {
	for status := range StatusWithheld {
		var log verdictLog
		expected := verdict{status: status, reason: reasonExpired, conflictIndex: 3}
		log.add(1, 2, expected)
		log.replay = log.data
		requireEqual(t, "replayed verdict", log.takeReplayed(1, 2), expected)
	}
}
