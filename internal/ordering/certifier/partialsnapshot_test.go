package certifier

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

// decidedLog applies entries to a sender, and keeps them and the first outcome of each record.
type decidedLog struct {
	*testVoter
	entries  [][]byte
	records  []Record
	outcomes []Outcome
}

func newDecidedLog(t *testing.T) *decidedLog { return &decidedLog{testVoter: newTestVoter(t, nil)} }

func (l *decidedLog) appendEntry(entry []byte) *Result {
	l.entries = append(l.entries, entry)
	return l.applyNext(entry)
}

// decideRecords applies entryCount entries, a second apart. In two of three, all records abort, so that several entries share a version.
func (l *decidedLog) decideRecords(idPrefix string, entryCount, recordsPerEntry int) {
	for ordinal := range entryCount {
		records := make([]Record, recordsPerEntry)
		for index := range records {
			sequence := len(l.records) + index
			if records[index] = newGeneratedRecord(l.GetVersion(), uint64(sequence)); index%2 == 0 {
				records[index].ID = NewTransactionID("user", fmt.Sprint(idPrefix, sequence))
			}
			if records[index].WriteKeys = []string{"key"}; ordinal%3 != 0 {
				records[index].Snapshot, records[index].ReadKeys = l.GetVersion()-1, []string{"key"}
				if index%2 != 0 {
					records[index].ID = newGeneratedRecord(l.GetVersion()-1, uint64(sequence)).ID
				}
			}
		}
		l.records, l.outcomes = append(l.records, records...), append(l.outcomes, l.appendEntry(encodeRecords(1000, records...)).Outcomes...)
		l.appendEntry(encodeCommand(0, &certifierpb.SetFeedFloor{Version: math.MaxUint64}))
	}
}

// openImage returns a voter with other checkpoints than the sender's, which has restarted after the first entryCount entries.
func (l *decidedLog) openImage(t *testing.T, entryCount int) *testVoter {
	image := openTestVoter(t, vfs.NewMem(), nil)
	image.Machine.config.NodeID = 2
	for _, entry := range l.entries[:entryCount] {
		image.applyNext(entry)
	}
	requireNoError(t, image.Close())
	image.open()
	t.Cleanup(func() { requireNoError(t, image.Close()) })
	return image
}

func (l *decidedLog) readSnapshotFor(receiver *testVoter) (uint64, []byte) {
	index, reader, err := l.OpenSnapshot(receiver.SummarizeState())
	requireNoError(l.t, err)
	stream, err := io.ReadAll(reader)
	requireNoError(l.t, errors.Join(err, reader.Close()))
	return index, stream
}

// requireResendsAreDuplicates restarts receiver, applies the rest of the log, and resends every record.
func (l *decidedLog) requireResendsAreDuplicates(receiver *testVoter) {
	requireNoError(l.t, receiver.Close())
	receiver.open()
	receiver.Machine.config.Listener = nil
	for _, entry := range l.entries[receiver.GetCheckpointIndex()-1:] {
		receiver.applyNext(entry)
	}
	for index, actual := range receiver.applyNext(encodeRecords(0, l.records...)).Outcomes {
		if expected := l.outcomes[index]; !actual.IsDuplicate || actual.Status != expected.Status || actual.Version != expected.Version {
			l.t.Fatalf("the resend of record %d has outcome %+v, expected a duplicate of %+v", index, actual, expected)
		}
	}
}

// The images end in each phase of the checkpoints, within the sender's merged runs and after them.
func TestPartialSnapshotCompletesAnOldImage(t *testing.T) {
	sender := newDecidedLog(t)
	sender.decideRecords("chosen-", 200, 20)
	_, whole := readSnapshot(t, sender.testVoter)
	for entryCount := 0; entryCount <= len(sender.entries); entryCount += 22 {
		receiver := sender.openImage(t, entryCount)
		index, stream := sender.readSnapshotFor(receiver)
		t.Logf("an image with %d of %d entries gets %d of %d bytes", entryCount, len(sender.entries), len(stream), len(whole))
		requireNoError(t, receiver.RestoreSnapshot(index, bytes.NewReader(stream)))
		sender.requireResendsAreDuplicates(receiver)
		missingShare := float64(len(sender.entries)-entryCount) / float64(len(sender.entries))
		if maxBytes := int((missingShare + 0.1) * float64(len(whole))); missingShare > 0.05 && len(stream) > maxBytes {
			t.Errorf("an image with %d entries gets %d bytes, expected at most %d", entryCount, len(stream), maxBytes)
		}
	}
}

func TestPartialSnapshotThatDoesNotFitChangesNothing(t *testing.T) {
	sender := newDecidedLog(t)
	sender.decideRecords("chosen-", 90, 2)
	receiver := sender.openImage(t, 140)
	index, stream := sender.readSnapshotFor(receiver)
	if older := sender.openImage(t, 60); older.RestoreSnapshot(index, bytes.NewReader(stream)) == nil {
		t.Fatal("an older image accepted the snapshot")
	}
	for offset := range stream {
		damaged := slices.Clone(stream)
		damaged[offset] ^= 0x80
		if receiver.RestoreSnapshot(index, bytes.NewReader(damaged)) == nil || receiver.RestoreSnapshot(index, bytes.NewReader(stream[:offset])) == nil {
			t.Fatalf("a snapshot with damage at offset %d was accepted", offset)
		}
	}
	requireNoError(t, receiver.RestoreSnapshot(index, bytes.NewReader(stream)))
	sender.requireResendsAreDuplicates(receiver)
}

func TestPartialSnapshotReportsDamageToTheReceiversRun(t *testing.T) {
	sender := newDecidedLog(t)
	sender.decideRecords("chosen-", 90, 2)
	receiver := sender.openImage(t, 60)
	index, stream := sender.readSnapshotFor(receiver)
	runs := receiver.checkpointer.latest.OutcomeRuns
	file, err := receiver.config.FS.OpenReadWrite(fmt.Sprintf("%s/%012d.outcomes", testDirectory, runs[len(runs)-1].FileNumber), vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 0)
	requireNoError(t, errors.Join(err, file.Close()))
	if err := receiver.RestoreSnapshot(index, bytes.NewReader(stream)); !errors.Is(err, ErrCorrupt) || receiver.failure.Load() == nil {
		t.Fatalf("the restore returned %v, expected ErrCorrupt and a failed machine", err)
	}
}

// The receiver has decided other ids at the versions that the sender has retained.
func TestSnapshotAfterAVersionGapHasAllDecisions(t *testing.T) {
	sender, dropped := newDecidedLog(t), newDecidedLog(t)
	dropped.decideRecords("dropped-", 20, 2)
	sender.decideRecords("chosen-", 20, 2)
	gap := &topologypb.VersionGap{Id: 7, LastAssigned: sender.GetVersion(), End: sender.GetVersion() + 1000}
	sender.Machine.config.Listener = nil
	requireNoError(t, sender.appendEntry(encodeCommand(0, &certifierpb.SetMap{Map: &topologypb.ClusterMap{Epoch: 2, VersionGaps: []*topologypb.VersionGap{gap}}})).Err)
	sender.decideRecords("chosen-", 60, 2)
	index, stream := sender.readSnapshotFor(dropped.testVoter)
	requireNoError(t, dropped.RestoreSnapshot(index, bytes.NewReader(stream)))
	sender.requireResendsAreDuplicates(dropped.testVoter)
	outcome, err := dropped.LookupOutcome(dropped.records[0].ID)
	requireNoError(t, err)
	requireEqual(t, "status of a dropped record", outcome.Status, StatusUnknown)
}
