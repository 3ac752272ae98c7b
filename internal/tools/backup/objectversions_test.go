package backup

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

func listWriteVersions(t *testing.T, client *quire.Client, key string) (versions []quire.Version) {
	for written, err := range client.ListVersions(t.Context(), key) {
		requireNoError(t, err)
		versions = append(versions, written.Version)
	}
	return versions
}

func TestRetentionThatBeginsInTheLogHasTheTrueVersions(t *testing.T) {
	for _, hasOtherRetention := range []bool{false, true} {
		for _, hasVersionPages := range []bool{true, false} {
			t.Run(fmt.Sprint(hasOtherRetention, "_", hasVersionPages), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					source, options := startShortWindowCluster(t, 1).Connect(), newOptions(vfs.NewMem())
					if hasOtherRetention {
						setRetention(t, source, "b/")
					}
					replaced, erased := putVersion(t, source, "a/replaced", []byte("1")), putVersion(t, source, "a/erased", []byte("1"))
					putVersion(t, source, "a/current", []byte("1"))
					putVersion(t, source, "b/other", nil)
					running := startFollower(t, source, options)
					running.waitUntilCurrent()
					requireNoError(t, discardResult(source.Put(t.Context(), keyspace.VersioningRulePrefix+"a/", nil, quire.WithMetadata(retention.FormatRuleMetadata(3_600_000)))))
					putVersion(t, source, "a/replaced", []byte("22"))
					putVersion(t, source, "a/erased", []byte("22"))
					requireNoError(t, discardResult(source.Transact(t.Context(), func(tx *quire.Tx) error {
						tx.EraseVersion("a/erased", erased)
						return nil
					})))
					if requireNoError(t, running.stopFollowing()); !hasVersionPages {
						removeVersionPages(t, options.FS)
					}
					destination := requireRestoredVersions(t, options, "a/current=1", "a/erased=2", "a/replaced=2", "a/replaced=1")
					if !hasVersionPages {
						return
					}
					for _, key := range []string{"a/current", "a/erased", "a/replaced"} {
						if actual, expected := listWriteVersions(t, destination, key), listWriteVersions(t, source, key); !slices.Equal(actual, expected) {
							t.Errorf("key %q has the versions %d, expected %d", key, actual, expected)
						}
					}
					if results, err := destination.ReadAt(t.Context(), replaced, quire.Reads{Gets: []string{"a/replaced"}}); err != nil || results.Gets[0] == nil {
						t.Errorf("the read at the first version returned %+v with error %v", results, err)
					}
				})
			})
		}
	}
}

// removeVersionPages gives the snapshot the format of release 0.5.0.
func removeVersionPages(t *testing.T, fs vfs.FS) {
	files := newTestStore(fs)
	m, err := files.readManifestFile(manifestName)
	requireNoError(t, err)
	m.history.pages = m.history.pages[1:]
	requireNoError(t, files.writeManifestFile(manifestName, m))
}

func TestVersionsSpanPagesAndHistories(t *testing.T) {
	const jump = 2 * keyspace.MinVersionJump
	files := newTestStore(vfs.NewMem())
	requireNoError(t, files.fs.MkdirAll(files.getPath(bodiesName), 0o755))
	w := &writer{updater: &updater{store: files.store}, largeBodies: map[digest]bool{}}
	output, expected := versionWriter{writer: w}, []quire.Version{2*jump + 7, 5, jump + 9, 3, jump + 2, 2*jump + 1}
	for index, version := range expected {
		if requireNoError(t, output.addObject(&quire.ObjectInfo{Key: "key", Version: version})); index%2 == 1 {
			requireNoError(t, output.finishPage())
		}
	}
	input := versionReader{files: files.store, pages: w.manifest.history.pages}
	replay := historyReplay{horizons: &retentionpb.Archive{Versions: []*retentionpb.VersionInterval{{First: 2*jump + 8, Last: 2*jump + 8}}}}
	for _, version := range expected {
		actual, err := input.readVersion()
		if replay.addSnapshotVersion(actual); actual != version || err != nil {
			t.Fatalf("read version %d with error %v, expected %d", actual, err, version)
		}
	}
	var bounds []quire.Version
	for _, interval := range replay.horizons.Versions {
		bounds = append(bounds, interval.First, interval.Last)
	}
	if expectedBounds := []quire.Version{3, 5, jump + 2, jump + 9, 2*jump + 1, 2*jump + 8}; !slices.Equal(bounds, expectedBounds) {
		t.Errorf("the intervals have the bounds %d, expected %d", bounds, expectedBounds)
	}
}
