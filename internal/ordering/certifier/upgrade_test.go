package certifier

import (
	"encoding/binary"
	"testing"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

func convertEntry(entry []byte, formatVersion byte) []byte {
	if formatVersion == entryFormatVersion {
		return entry
	}
	entryTime, kind, payload := splitEntry(entry)
	return append(append(binary.AppendUvarint([]byte{formatVersion}, entryTime.ElapsedMs), kind), payload...)
}

func (v *testVoter) applyLegacyEntry(entry []byte) *Result {
	return v.applyNext(convertEntry(entry, legacyEntryFormatVersion))
}

// An expired outcome may remain in the files of only some voters, so it must stay invisible on all.
func TestChosenIDsBecomePermanentAtTheUpgrade(t *testing.T) {
	voter := newTestVoter(t, newShortSettings())
	newRecord := func(id string) Record {
		return Record{ID: NewTransactionID("user", id), Snapshot: voter.GetVersion(), WriteKeys: []string{"a"}}
	}
	for _, id := range []string{"expired", "retained"} {
		voter.applyLegacyEntry(encodeRecords(0, newRecord(id)))
	}
	for range 10 {
		voter.applyLegacyEntry(encodeCommand(1000, &certifierpb.Tick{}))
	}
	voter.commitAndCheckpoint()
	requireEqual(t, "id that was retained", voter.applyRecord(newRecord("retained")), Outcome{Status: StatusCommitted, Version: 3, IsDuplicate: true})
	requireEqual(t, "id that had expired", voter.applyRecord(newRecord("expired")), Outcome{Status: StatusCommitted, Version: 5})
}

func TestLegacyEntriesKeepTheirLimits(t *testing.T) {
	voter := newTestVoter(t, nil)
	for index := range legacyPinCount {
		requireNoError(t, voter.applyLegacyEntry(encodeCommand(0, newPinCommand("", index))).Err)
	}
	requireCode(t, voter.applyLegacyEntry(encodeCommand(0, newPinCommand("", legacyPinCount))).Err, errcode.Overloaded)
	for epoch := range uint64(maxLeaseHoldCount) {
		requireNoError(t, voter.applyLegacyEntry(encodeCommand(0, &certifierpb.HoldLease{Epoch: epoch, TtlMs: 1})).Err)
	}
	requireCode(t, voter.applyLegacyEntry(encodeCommand(0, &certifierpb.HoldLease{Epoch: maxLeaseHoldCount})).Err, errcode.Overloaded)
}

func TestOldestCheckpointFormatKeepsPinsAndOutcomes(t *testing.T) {
	voter := newTestVoter(t, newShortSettings())
	pin, record := newPinCommand("", 0), Record{ID: NewTransactionID("user", "chosen"), Snapshot: 1}
	requireNoError(t, voter.applyCommand(pin))
	voter.commitWrite("b")
	voter.applyRecord(record)
	requireNoError(t, voter.applyCommand(&certifierpb.SetFeedFloor{Version: 3}))
	voter.advanceSeconds(80)
	requireNoError(t, voter.Close())

	checkpoint, message, err := loadCheckpoint(voter.config)
	requireNoError(t, err)
	message.Watermarks.Pins, message.ChosenIdFloor = checkpoint.Pins, 0
	checkpoint.State, checkpoint.Pins, checkpoint.ChosenIdFloor = marshalMessage(message), nil, 0
	requireNoError(t, durable.WriteFile(voter.config.FS, testDirectory+"/"+checkpointFileName, oldestCheckpointFormatVersion, marshalMessage(checkpoint)))

	voter.open()
	requireEqual(t, "read floor", voter.GetWatermarks().ReadFloor, 3)
	requireEqual(t, "floor of chosen ids", voter.state.ChosenIdFloor, 3)
	requireNoError(t, voter.applyCommand(pin))
	voter.commitAndCheckpoint()
	requireEqual(t, "resend", voter.applyRecord(record), Outcome{Status: StatusCommitted, Version: 3, IsDuplicate: true})
}

func TestChosenIDWithAnExpiredSnapshotCannotRunLater(t *testing.T) {
	voter := newTestVoter(t, newShortSettings())
	expireSnapshot := func(apply func([]byte) *Result) uint64 {
		snapshot := voter.GetVersion()
		apply(encodeRecords(0, newGeneratedRecord(snapshot, 1)))
		for range 10 {
			apply(encodeCommand(1000, &certifierpb.Tick{}))
		}
		return snapshot
	}
	legacySnapshot := expireSnapshot(voter.applyLegacyEntry)
	laterSnapshot := expireSnapshot(voter.applyNext)
	for _, test := range []struct {
		id                            string
		entryFormat                   byte
		snapshot                      uint64
		expectedResolve, expectedSend Status
	}{
		{"entry of release 0.3.0", 2, laterSnapshot, StatusExpired, StatusCommitted},
		{"outcomes are complete", entryFormatVersion, laterSnapshot, StatusAborted, StatusAborted},
		{"outcome may have been dropped", entryFormatVersion, legacySnapshot, StatusExpired, StatusExpired},
	} {
		id := NewTransactionID("user", test.id)
		entry := encodeRecords(0, Record{ID: id, Snapshot: test.snapshot, IsResolve: true})
		entry = convertEntry(entry, test.entryFormat)
		requireEqual(t, test.id+": resolve", voter.applyNext(entry).Outcomes[0].Status, test.expectedResolve)
		requireEqual(t, test.id+": send", voter.applyRecord(Record{ID: id, Snapshot: voter.GetVersion()}).Status, test.expectedSend)
	}
}
