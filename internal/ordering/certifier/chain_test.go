package certifier

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestChainedRecordCommitsOnlyAfterItsPredecessor(t *testing.T) {
	voter := newTestVoter(t, &topologypb.Settings{ConflictWindowMs: 30_000, OutcomeRetentionMs: 60_000})
	applyChain := func(snapshot, firstSequence uint64, expected ...Reason) {
		t.Helper()
		encoded := make([][]byte, len(expected))
		for index := range encoded {
			record := newGeneratedRecord(snapshot, firstSequence+uint64(index))
			record.ReadKeys, record.WriteKeys = []string{"key"}, []string{"key"}
			if encoded[index] = AppendRecord(nil, &record); index > 0 {
				EncodedRecord(encoded[index]).MarkChained()
			}
		}
		for index, outcome := range voter.applyNext(StampEntry(EntryTime{}, EncodeRuns(Run{Ref: object.BatchRef{GroupID: 1, BatchID: 2}, Records: encoded}))).Outcomes {
			requireEqual(t, "reason", outcome.Reason, expected[index])
			requireEqual(t, "commit", outcome.Status == StatusCommitted, expected[index] == ReasonNone)
		}
	}
	snapshot := voter.GetVersion()
	applyChain(snapshot, 100, ReasonNone, ReasonNone, ReasonNone)
	requireEqual(t, "version", voter.GetVersion(), snapshot+3)
	applyChain(snapshot, 200, ReasonConflict, ReasonResolved, ReasonResolved)
	// The first record is a duplicate, which validates nothing.
	applyChain(snapshot, 102, ReasonNone, ReasonResolved)
}
