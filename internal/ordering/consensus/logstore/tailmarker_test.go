package logstore

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/storage/wal"
)

const crashedLastIndex = 4

func openVoterLog(t *testing.T, disk vfs.FS) *Store {
	store, err := Open(Options{FS: disk, Directory: "/log", NodeID: 1, InitialVoters: []uint64{1, 2, 3}, CheckpointIndex: 1})
	if err != nil {
		t.Fatal(err)
	}
	return store
}

// writeCrashedLog syncs one batch for each entry through crashedLastIndex. It returns the disk after a power loss, and the position of the last record.
func writeCrashedLog(t *testing.T, dataBytes int) (*vfs.MemFS, wal.Position) {
	disk := vfs.NewCrashableMem()
	store, batch := openVoterLog(t, disk), &Batch{}
	for index := uint64(2); index <= crashedLastIndex; index++ {
		entry := &raftpb.Entry{Index: &index, Term: new(uint64(2)), Data: make([]byte, dataBytes)}
		batch.Writes = []Write{{Entries: []*raftpb.Entry{entry}, State: HardState{Term: 2, Commit: 1}}}
		if err := store.Files.WriteBatch(batch); err != nil {
			t.Fatal(err)
		}
	}
	return disk.CrashClone(vfs.CrashCloneCfg{}), batch.Writes[0].positions[0]
}

func TestLossOfTheLastBatchAndItsMarkerIsReportedUntilRepaired(t *testing.T) {
	const markerPath = "/log.tail1"
	for name, test := range map[string]struct {
		damageMarker       func(disk vfs.FS) error
		expectedBoundIndex uint64
	}{
		"zeroed sector": {func(disk vfs.FS) error { return zeroRange(disk, markerPath, 0, sectorBytes) }, crashedLastIndex},
		"zeroed page":   {func(disk vfs.FS) error { return zeroRange(disk, markerPath, 0, minMarkerBytes) }, 0},
		"missing file":  {func(disk vfs.FS) error { return disk.Remove(markerPath) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			disk, position := writeCrashedLog(t, 100)
			err := zeroRange(disk, fmt.Sprintf("/log/log/%012d.wal", position.Segment), position.Offset, wal.RecordOverheadBytes+position.Length)
			if err := errors.Join(err, test.damageMarker(disk)); err != nil {
				t.Fatal(err)
			}
			for restartCount := range 4 {
				store := openVoterLog(t, disk)
				if bound := store.Files.GetRepairBound(); len(store.RepairPeers) == 0 || bound.GetIndex() != test.expectedBoundIndex {
					t.Fatalf("got repair peers %v and bound %v, expected peers and index %d", store.RepairPeers, bound, test.expectedBoundIndex)
				}
				if restartCount == 1 {
					if err := store.Files.WriteBatch(&Batch{Writes: []Write{{State: HardState{Term: 3, Commit: 1}}}}); err != nil {
						t.Fatal(err)
					}
				}
				disk = disk.CrashClone(vfs.CrashCloneCfg{})
			}
			files, entry := openVoterLog(t, disk).Files, &raftpb.Entry{Index: new(uint64(crashedLastIndex)), Term: new(uint64(3))}
			if err := errors.Join(files.WriteBatch(&Batch{Writes: []Write{{Entries: []*raftpb.Entry{entry}}}}), files.MarkRepaired()); err != nil {
				t.Fatal(err)
			}
			if store := openVoterLog(t, disk.CrashClone(vfs.CrashCloneCfg{})); len(store.RepairPeers) > 0 {
				t.Errorf("the repaired log has damage %v", store.Damage)
			}
		})
	}
}

// A zeroed or missing last record looks like a torn write.
func TestLossOfTheLastSyncedEntryIsRepairedOrReported(t *testing.T) {
	for name, damageLog := range map[string]func(disk vfs.FS, segmentPath string, position wal.Position) error{
		"zeroed record": func(disk vfs.FS, segmentPath string, position wal.Position) error {
			return zeroRange(disk, segmentPath, position.Offset, wal.RecordOverheadBytes+position.Length)
		},
		"zeroed segment": func(disk vfs.FS, segmentPath string, position wal.Position) error {
			return zeroRange(disk, segmentPath, 0, position.Offset+wal.RecordOverheadBytes+position.Length)
		},
		"missing segment":   func(disk vfs.FS, segmentPath string, _ wal.Position) error { return disk.Remove(segmentPath) },
		"missing directory": func(disk vfs.FS, _ string, _ wal.Position) error { return disk.RemoveAll("/log") },
	} {
		for _, dataBytes := range []int{100, maxCopiedBytes} {
			t.Run(fmt.Sprintf("%s/bytes=%d", name, dataBytes), func(t *testing.T) {
				disk, position := writeCrashedLog(t, dataBytes)
				if err := damageLog(disk, fmt.Sprintf("/log/log/%012d.wal", position.Segment), position); err != nil {
					t.Fatal(err)
				}
				isRepairable := name == "zeroed record" && dataBytes < maxCopiedBytes
				for range 3 {
					store := openVoterLog(t, disk)
					if isRepairable && (store.Damage != nil || store.Log.GetLastIndex() != crashedLastIndex) {
						t.Fatalf("the log ends at index %d with damage %v, expected %d and none", store.Log.GetLastIndex(), store.Damage, crashedLastIndex)
					}
					if bound := store.Files.GetRepairBound(); !isRepairable && (store.Damage == nil || bound.GetIndex() != crashedLastIndex) {
						t.Fatalf("got damage %v and repair bound %v, expected damage through index %d", store.Damage, bound, crashedLastIndex)
					}
					disk = disk.CrashClone(vfs.CrashCloneCfg{})
				}
			})
		}
	}
}
