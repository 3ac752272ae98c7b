package certifier

import (
	"errors"
	"testing"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

var tickBody = EncodeCommand(&certifierpb.Command{Kind: &certifierpb.Command_Tick{Tick: &certifierpb.Tick{}}})

func TestCommitTimeNeverDecreases(t *testing.T) {
	voter := newTestVoter(t, newShortSettings())
	for _, step := range []struct {
		name       string
		entryTime  EntryTime
		expectedMs uint64
	}{
		{"first entry", EntryTime{0, 100_000}, 100_000},
		{"reordered proposal", EntryTime{1000, 99_999}, 100_000},
		{"forward step", EntryTime{1, 200_000}, 200_000},
		{"backward step", EntryTime{1600, 150_000}, 200_100},
		{"entry without a wall time", EntryTime{1600, 0}, 200_100},
		{"wall time passes commit time", EntryTime{1600, 200_101}, 200_101},
	} {
		voter.applyNext(StampEntry(step.entryTime, tickBody))
		requireEqual(t, step.name, voter.GetWatermarks().CommitTimeMs, step.expectedMs)
	}
	voter.commitAndCheckpoint()
	requireNoError(t, voter.Close())
	voter.open()
	requireEqual(t, "commit time of the checkpoint", voter.GetWatermarks().CommitTimeMs, 200_101)
}

func TestVoterSkipsOptionalFieldsAndStopsAtRequiredOnes(t *testing.T) {
	voter := newTestVoter(t, nil)
	record := newGeneratedRecord(1, 1)
	record.Fields = codec.AppendField(nil, 1000, "optional")
	requireEqual(t, "status", voter.applyRecord(record).Status, StatusCommitted)
	record.Fields = codec.AppendField(nil, 1001, "required")
	if _, err := voter.Apply(voter.GetWatermarks().LogIndex+1, encodeRecords(0, record)); !errors.Is(err, codec.ErrUnknownField) || errors.Is(err, ErrCorrupt) {
		t.Errorf("a required field returned error %v, expected only ErrUnknownField", err)
	}
}
