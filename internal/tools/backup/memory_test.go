package backup

import (
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestBackupOfAPackWhoseMetadataExceedsTheRequestLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const objectCount = 600
		client := testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) { config.MemoryBytes = 256 << 20 }}).Connect()
		metadata := map[string]string{}
		for index := range 2500 {
			metadata[strconv.FormatInt(int64(index), 36)] = ""
		}
		for index := range objectCount {
			_, err := client.Put(t.Context(), getNoteKey(index), generateBody(index, 8), quire.WithMetadata(metadata))
			requireNoError(t, err)
		}
		options := newOptions(vfs.NewMem())
		_, err := Create(t.Context(), client, options)
		requireNoError(t, err)
		if summary, err := Verify(t.Context(), options); err != nil || summary.ObjectCount != objectCount {
			t.Errorf("the verification has summary %+v and error %v, expected %d objects", summary, err, objectCount)
		}
	})
}
