package builder_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func (f *fixture) countIndexFilesWith(text string) (fileCount int) {
	for nodeIndex := range f.GetNodeCount() {
		for _, path := range f.listIndexFiles(nodeIndex, "") {
			if file, err := f.GetFS(nodeIndex).Open(path, vfs.SequentialReadsOption); err == nil {
				content, err := io.ReadAll(file)
				f.requireNoError(err)
				f.requireNoError(file.Close())
				if bytes.Contains(content, []byte(text)) {
					fileCount++
				}
			}
		}
	}
	return fileCount
}

func TestPurgeErasesWordsAndNamesFromIndexFiles(t *testing.T) {
	// No other term or name starts like these, so prefix compression leaves them whole.
	const word, name = "qzxwvjkq", "vqzjxkwz"
	runClusterTest(t, testcluster.Options{ConfigureNode: disablePlacement}, func(f *fixture) {
		f.putNotes("acme/kept/", 100)
		f.waitForStandbys(f.commit(func(tx *quire.Tx) { tx.Put("acme/gone/"+name, []byte(word)) }))
		f.waitUntil("both copies have the word", func() bool { return f.countIndexFilesWith(word) >= 2 && f.countIndexFilesWith(name) >= 2 })
		f.commit(func(tx *quire.Tx) { tx.DeletePrefix("acme/gone/") })
		_, err := f.client.Purge(f.t.Context(), "acme/gone/")
		f.requireNoError(err)
		f.Restart(0)
		time.Sleep(7 * time.Minute)
		if wordCount, nameCount := f.countIndexFilesWith(word), f.countIndexFilesWith(name); wordCount+nameCount > 0 {
			f.t.Errorf("%d index files have the purged word and %d its name, expected none", wordCount, nameCount)
		}
		f.checkIndexes()
	})
}

func TestObjectCountOmitsHiddenKeys(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		f.commit(func(tx *quire.Tx) {
			tx.Put("zeta/note", nil)
			tx.Put(keyspace.HiddenPrefix+"zeta/settings", nil)
		})
		f.checkIndexes()
		if objectCount := f.getStatus()[2].ObjectCount; objectCount != 1 {
			f.t.Errorf("the last partition has %d objects, expected 1", objectCount)
		}
	})
}
