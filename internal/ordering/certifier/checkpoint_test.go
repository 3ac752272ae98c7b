package certifier

import (
	"bytes"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

// commitAndCheckpoint returns the record of a commit that is below the checkpoint index.
func (v *testVoter) commitAndCheckpoint() Record {
	record := v.commitWrite("a")
	requireNoError(v.t, v.applyCommand(&certifierpb.SetFeedFloor{Version: math.MaxUint64}))
	v.advanceSeconds(40)
	return record
}

func readSnapshot(t *testing.T, voter *testVoter) (uint64, []byte) {
	index, reader, err := voter.OpenSnapshot(nil)
	requireNoError(t, err)
	defer reader.Close()
	stream, err := io.ReadAll(reader)
	requireNoError(t, err)
	return index, stream
}

func TestIdleLogIsTruncated(t *testing.T) {
	voter := newTestVoter(t, nil)
	requireEqual(t, "initial checkpoint index", voter.GetCheckpointIndex(), 1)
	voter.commitWrite("a")
	voter.advanceSeconds(200)
	requireEqual(t, "checkpoint index with a commit above the feed floor", voter.GetCheckpointIndex(), 1)
	requireNoError(t, voter.applyCommand(&certifierpb.SetFeedFloor{Version: voter.GetVersion()}))
	for range 3 {
		index := voter.GetWatermarks().LogIndex
		voter.advanceSeconds(idleCheckpointIntervalMs / 1000)
		if voter.GetCheckpointIndex() <= index {
			t.Fatalf("checkpoint index = %d, expected above %d", voter.GetCheckpointIndex(), index)
		}
	}
}

func TestStalledCheckpointDoesNotBlockApply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		resume := make(chan struct{})
		voter := openTestVoter(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			if isStalled.Load() {
				<-resume
			}
			return nil
		})), nil)
		isStalled.Store(true)
		for index := uint64(2); index < 100; index++ {
			result, err := voter.Apply(index, encodeRecords(1000, newGeneratedRecord(voter.GetVersion(), index)))
			requireNoError(t, err)
			requireEqual(t, "version", result.(*Result).Version, index)
		}
		close(resume)
		requireNoError(t, voter.Close())
	})
}

func TestFailedSyncIsFatal(t *testing.T) {
	var isFailing atomic.Bool
	voter := openTestVoter(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFailing.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			return errorfs.ErrInjected
		}
		return nil
	})), nil)
	defer voter.Close()
	var fatalErrors []error
	voter.Machine.config.OnFatal = func(err error) { fatalErrors = append(fatalErrors, err) }
	voter.commitWrite("a")
	isFailing.Store(true)
	voter.advanceSeconds(checkpointIntervalMs / 1000)
	requireEqual(t, "OnFatal call count", len(fatalErrors), 1)
	if _, err := voter.Apply(100, encodeRecords(0)); !errors.Is(err, errorfs.ErrInjected) {
		t.Fatalf("Apply error = %v, expected the sync error", err)
	}
}

func TestDamageIsDetected(t *testing.T) {
	disk := vfs.NewCrashableMem()
	voter := openTestVoter(t, disk, nil)
	record := voter.commitAndCheckpoint()
	requireNoError(t, voter.Close())
	requireDetection := func(path string, content []byte) {
		config := voter.config
		config.FS = disk.CrashClone(vfs.CrashCloneCfg{})
		requireNoError(t, config.FS.Remove(path))
		if content != nil {
			file, err := config.FS.Create(path, vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			_, err = file.Write(slices.Clone(content))
			requireNoError(t, errors.Join(err, file.Close()))
		}
		machine, err := Open(config)
		if err == nil {
			defer machine.Close()
			_, reader, openErr := machine.OpenSnapshot(nil)
			requireNoError(t, openErr)
			defer reader.Close()
			_, err = machine.Apply(1000, encodeRecords(0, record))
			_, lookupErr := machine.LookupOutcome(record.ID)
			_, snapshotErr := io.ReadAll(reader)
			requireEqual(t, "lookup and snapshot report ErrCorrupt", errors.Is(lookupErr, ErrCorrupt) && errors.Is(snapshotErr, ErrCorrupt), true)
		}
		if !errors.Is(err, ErrCorrupt) {
			t.Fatalf("with %s = %x the error is %v, expected ErrCorrupt", path, content, err)
		}
	}
	names, err := disk.List(testDirectory)
	requireNoError(t, err)
	requireEqual(t, "file count", len(names), 2)
	for _, name := range names {
		path := disk.PathJoin(testDirectory, name)
		file, err := disk.Open(path)
		requireNoError(t, err)
		content, err := io.ReadAll(file)
		requireNoError(t, errors.Join(err, file.Close()))
		requireDetection(path, nil)
		for offset := range content {
			requireDetection(path, content[:offset])
			content[offset] ^= 0x10
			requireDetection(path, content)
			content[offset] ^= 0x10
		}
	}
}

func TestDamagedSnapshotChangesNothing(t *testing.T) {
	source, destination := newTestVoter(t, nil), newTestVoter(t, nil)
	record := source.commitAndCheckpoint()
	index, stream := readSnapshot(t, source)
	for offset := range stream {
		damaged := slices.Clone(stream)
		damaged[offset] ^= 0x80
		if destination.RestoreSnapshot(index, bytes.NewReader(damaged)) == nil || destination.RestoreSnapshot(index, bytes.NewReader(stream[:offset])) == nil {
			t.Fatalf("a snapshot with damage at offset %d was accepted", offset)
		}
		requireEqual(t, "checkpoint index", destination.GetCheckpointIndex(), 1)
	}
	requireNoError(t, destination.RestoreSnapshot(index, bytes.NewReader(stream)))
	requireEqual(t, "resend is a duplicate", destination.applyRecord(record).IsDuplicate, true)
}

// Lookups and snapshot transfers run while checkpoints flush, merge and remove runs.
func TestReadersRunConcurrentlyWithApply(t *testing.T) {
	source, destination := newTestVoter(t, nil), newTestVoter(t, nil)
	const commitCount = 1000
	var readers sync.WaitGroup
	readers.Go(func() {
		for version := source.GetVersion(); version <= commitCount; version = source.GetVersion() {
			for snapshot := uint64(1); snapshot < version; snapshot += 1 + (version-snapshot)/2 {
				if outcome, err := source.LookupOutcome(newGeneratedRecord(snapshot, 0).ID); outcome.Version != snapshot+1 {
					t.Errorf("lookup of snapshot %d gave %+v, %v", snapshot, outcome, err)
				}
			}
		}
	})
	readers.Go(func() {
		for source.GetVersion() <= commitCount {
			index, reader, err := source.OpenSnapshot(destination.SummarizeState())
			if err == nil {
				err = errors.Join(destination.RestoreSnapshot(index, reader), reader.Close())
			}
			if err != nil {
				t.Errorf("snapshot transfer: %v", err)
			}
		}
	})
	for snapshot := uint64(1); snapshot <= commitCount; snapshot++ {
		source.applyNext(encodeRecords(2000, newGeneratedRecord(snapshot, 0)))
	}
	readers.Wait()
}

func FuzzDecodeCheckpoint(f *testing.F) {
	voter := newTestVoter(f, nil)
	voter.commitAndCheckpoint()
	f.Add(marshalMessage(voter.checkpointer.latest))
	f.Fuzz(func(_ *testing.T, payload []byte) {
		if checkpoint, message, err := decodeCheckpoint(payload); err == nil {
			decoded, verdicts := newState(message, checkpoint), verdictLog{replay: checkpoint.Verdicts}
			decoded.finishEntry(0)
			verdicts.takeReplayed(2, 0)
		}
	})
}
