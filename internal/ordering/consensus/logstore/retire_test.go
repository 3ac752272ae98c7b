package logstore

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// A small marker overwrites only the first sectors of a large one.
func TestRetirementRemovesEarlierEntriesFromTheTailMarkers(t *testing.T) {
	disk, secret := vfs.NewMem(), []byte("secret")
	store, err := openStore(disk, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer store.Files.Close()
	index, term := store.Log.GetLastIndex(), uint64(2)
	writeEntries := func(data []byte) {
		for range 3 {
			index++
			entry := &raftpb.Entry{Index: new(index), Term: &term, Data: data}
			if err := store.Files.WriteBatch(&Batch{Writes: []Write{{State: HardState{Term: term}, Entries: []*raftpb.Entry{entry}}}}); err != nil {
				t.Fatal(err)
			}
		}
	}
	countMarkersWithSecret := func() (count int) {
		for _, path := range []string{"/log.tail0", "/log.tail1"} {
			file, err := disk.Open(path)
			if err != nil {
				t.Fatal(err)
			}
			if content, _ := io.ReadAll(file); bytes.Contains(content, secret) {
				count++
			}
		}
		return count
	}
	writeEntries(bytes.Repeat(secret, 2000))
	if writeEntries(nil); countMarkersWithSecret() != 2 {
		t.Fatal("the markers have lost the earlier entries before the retirement")
	}
	store.Files.RetireFiles()
	if writeEntries(nil); countMarkersWithSecret() > 0 {
		t.Errorf("%d markers still have an earlier entry", countMarkersWithSecret())
	}
}
