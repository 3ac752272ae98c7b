package consensus

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
)

// Run it with TMPDIR=/dev/shm.
func BenchmarkSessionRecord(b *testing.B) {
	file, err := openSessionFile(vfs.Default, filepath.Join(b.TempDir(), "session"))
	if err != nil {
		b.Fatal(err)
	}
	defer file.close()
	batch := &logstore.Batch{Writes: []logstore.Write{{Entries: []*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(3))}}}}}
	b.ReportAllocs()
	for b.Loop() {
		if err := file.recordBatch(session{id: 1}, batch); err != nil {
			b.Fatal(err)
		}
	}
}
