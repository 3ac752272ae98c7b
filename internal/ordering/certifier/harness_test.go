package certifier

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

const testDirectory = "/data/certifier"

// testingT is the part of testing.TB that rapid.T also has.
type testingT interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func requireNoError(t testingT, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func requireEqual[T comparable](t testingT, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %+v, expected %+v", name, actual, expected)
	}
}

// sequenceListener checks that the published versions have no gap.
type sequenceListener struct {
	t                     testingT
	resetVersion, version uint64
}

func (l *sequenceListener) Reset(version uint64) { l.resetVersion, l.version = version, version }

func (l *sequenceListener) Publish(decision Decision, _ []byte) {
	requireEqual(l.t, "published FirstVersion", decision.FirstVersion, l.version+1)
	l.version += uint64(len(decision.Committed))
}

// testVoter is a Machine that finishes each checkpoint before the next entry.
type testVoter struct {
	*Machine
	t        testingT
	config   Config
	listener *sequenceListener
}

func openTestVoter(t testingT, fileSystem vfs.FS, settings *topologypb.Settings) *testVoter {
	listener := &sequenceListener{t: t}
	voter := &testVoter{t: t, listener: listener, config: Config{
		FS: fileSystem, Directory: testDirectory, InitialMap: &topologypb.ClusterMap{Epoch: 1, Settings: settings}, Listener: listener,
	}}
	voter.open()
	return voter
}

func newTestVoter(t testing.TB, settings *topologypb.Settings) *testVoter {
	voter := openTestVoter(t, vfs.NewMem(), settings)
	t.Cleanup(func() { requireNoError(t, voter.Close()) })
	return voter
}

func (v *testVoter) open() {
	var err error
	v.Machine, err = Open(v.config)
	requireNoError(v.t, err)
}

func (v *testVoter) applyAt(index uint64, entry []byte) *Result {
	v.t.Helper()
	result, err := v.Apply(index, entry)
	requireNoError(v.t, err)
	v.checkpointer.waitUntilIdle()
	return result.(*Result)
}

func (v *testVoter) applyNext(entry []byte) *Result {
	v.t.Helper()
	return v.applyAt(v.GetWatermarks().LogIndex+1, entry)
}

func (v *testVoter) applyRecord(record Record) Outcome {
	v.t.Helper()
	return v.applyNext(encodeRecords(0, record)).Outcomes[0]
}

func (v *testVoter) applyCommand(kind any) error { return v.applyNext(encodeCommand(0, kind)).Err }

// commitWrite commits a blind write of key under a new generated id, and returns its record.
func (v *testVoter) commitWrite(key string) Record {
	v.t.Helper()
	record := newGeneratedRecord(v.GetVersion(), v.GetWatermarks().LogIndex)
	record.WriteKeys = []string{key}
	requireEqual(v.t, "status of a blind write", v.applyRecord(record).Status, StatusCommitted)
	return record
}

func (v *testVoter) advanceSeconds(seconds int) {
	for range seconds {
		v.applyNext(encodeCommand(1000, &certifierpb.Tick{}))
	}
}

func newGeneratedRecord(snapshot, sequence uint64) Record {
	return Record{ID: NewTransactionID("user", keyspace.FormatGeneratedID(snapshot, 0, sequence)), Snapshot: snapshot}
}

func encodeRecords(elapsedMs uint64, records ...Record) []byte {
	encoded := make([][]byte, len(records))
	for index := range records {
		encoded[index] = AppendRecord(nil, &records[index])
	}
	return StampEntry(EntryTime{ElapsedMs: elapsedMs}, EncodeRuns(Run{Ref: object.BatchRef{GroupID: 1, BatchID: 2}, Records: encoded}))
}

func encodeCommand(elapsedMs uint64, kind any) []byte {
	var command certifierpb.Command
	switch kind := kind.(type) {
	case *certifierpb.Tick:
		command.Kind = &certifierpb.Command_Tick{Tick: kind}
	case *certifierpb.SetMap:
		command.Kind = &certifierpb.Command_SetMap{SetMap: kind}
	case *certifierpb.SetFeedFloor:
		command.Kind = &certifierpb.Command_SetFeedFloor{SetFeedFloor: kind}
	case *certifierpb.SetPin:
		command.Kind = &certifierpb.Command_SetPin{SetPin: kind}
	case *certifierpb.RemovePin:
		command.Kind = &certifierpb.Command_RemovePin{RemovePin: kind}
	case *certifierpb.HoldLease:
		command.Kind = &certifierpb.Command_HoldLease{HoldLease: kind}
	default:
		panic(fmt.Sprintf("unknown command kind %T", kind))
	}
	return StampEntry(EntryTime{ElapsedMs: elapsedMs}, EncodeCommand(&command))
}
