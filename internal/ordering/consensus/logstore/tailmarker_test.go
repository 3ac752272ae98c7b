package logstore

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/storage/wal"
)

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
				disk := vfs.NewCrashableMem()
				openLog := func() *Store {
					store, err := Open(Options{FS: disk, Directory: "/log", NodeID: 1, InitialVoters: []uint64{1, 2, 3}, CheckpointIndex: 1})
					if err != nil {
						t.Fatal(err)
					}
					return store
				}
				const lastIndex = 4
				store, batch := openLog(), &Batch{}
				for index := uint64(2); index <= lastIndex; index++ {
					entry := &raftpb.Entry{Index: &index, Term: new(uint64(2)), Data: make([]byte, dataBytes)}
					batch.Writes = []Write{{Entries: []*raftpb.Entry{entry}, State: HardState{Term: 2, Commit: 1}}}
					if err := store.Files.WriteBatch(batch); err != nil {
						t.Fatal(err)
					}
				}
				disk = disk.CrashClone(vfs.CrashCloneCfg{})
				position := batch.Writes[0].positions[0]
				if err := damageLog(disk, fmt.Sprintf("/log/log/%012d.wal", position.Segment), position); err != nil {
					t.Fatal(err)
				}
				isRepairable := name == "zeroed record" && dataBytes < maxCopiedBytes
				for range 3 {
					store = openLog()
					if isRepairable && (store.Damage != nil || store.Log.GetLastIndex() != lastIndex) {
						t.Fatalf("the log ends at index %d with damage %v, expected %d and none", store.Log.GetLastIndex(), store.Damage, lastIndex)
					}
					if bound := store.Files.GetRepairBound(); !isRepairable && (store.Damage == nil || bound.GetIndex() != lastIndex) {
						t.Fatalf("got damage %v and repair bound %v, expected damage through index %d", store.Damage, bound, lastIndex)
					}
					disk = disk.CrashClone(vfs.CrashCloneCfg{})
				}
			})
		}
	}
}
