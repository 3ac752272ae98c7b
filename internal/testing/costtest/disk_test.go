package costtest

import (
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// diskCounters sums the disk operations of all nodes.
type diskCounters struct{ syncCount, logBytes, journalBytes atomic.Int64 }

// countingFS counts the bytes of change journals, and those of bundle logs, Raft logs and tail markers.
type countingFS struct {
	vfs.FS
	counters *diskCounters
}

func (c countingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.OpenReadWrite(name, category, options...)
	switch {
	case err != nil:
		return nil, err
	case strings.Contains(name, "/shard/journal/"):
		return countingFile{file, &c.counters.journalBytes}, nil
	case strings.Contains(name, "/blob/batches/") || strings.Contains(name, "/voter/log"):
		return countingFile{file, &c.counters.logBytes}, nil
	}
	return file, nil
}

type countingFile struct {
	vfs.File
	byteCount *atomic.Int64
}

func (c countingFile) WriteAt(data []byte, offset int64) (int, error) {
	c.byteCount.Add(int64(len(data)))
	return c.File.WriteAt(data, offset)
}
