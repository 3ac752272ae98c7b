package certifier

import (
	"fmt"
	"testing"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

func TestHoldSurvivesASnapshotAndKeepsNoVersion(t *testing.T) {
	newHold := func(index int) *certifierpb.SetPin {
		return &certifierpb.SetPin{Id: fmt.Sprint(HoldPinPrefix, index), Owner: fmt.Sprint(index / maxOwnerHoldCount), Version: keyspace.InitialVersion, TtlMs: 100_000}
	}
	source := newTestVoter(t, newShortSettings())
	for index := range maxHoldCount {
		if index == maxOwnerHoldCount {
			extra := newHold(index)
			extra.Owner = "0"
			requireCode(t, source.applyCommand(extra), errcode.TooLarge)
		}
		requireNoError(t, source.applyCommand(newHold(index)))
	}
	requireCode(t, source.applyCommand(newHold(maxHoldCount)), errcode.TooLarge)
	epochBound := source.GetWatermarks().Holds[0].EpochBound
	source.commitAndCheckpoint()

	voter := newTestVoter(t, nil)
	transferSnapshot(t, source, voter)
	voter.advanceSeconds(60)
	requireNoError(t, voter.applyCommand(newHold(0)))
	requireEqual(t, "pin summary size", len(voter.GetWatermarks().Pins), 0)
	requireCode(t, voter.applyCommand(newPinCommand("reader", 0)), errcode.SnapshotTooOld)
	voter.advanceSeconds(60)
	requireEqual(t, "hold count", len(voter.GetWatermarks().Holds), 1)
	requireEqual(t, "epoch bound after a renewal", voter.GetWatermarks().Holds[0].EpochBound, epochBound)
	requireCode(t, voter.applyCommand(newHold(1)), errcode.SnapshotTooOld)
}
