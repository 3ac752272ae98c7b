package conformance

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func (s scenario) purgePrefix(t *testing.T) {
	_, err := s.rootClient.Purge(t.Context(), s.prefix)
	requireNoError(t, err)
}

// A snapshot of a past version applies the purges before its first read, and no later ones.
func testPurgeOfPastVersion(t *testing.T, s scenario) {
	d, version := connectDriver(t, s.language, s.config), s.putObject(t, s.prefix+"a", "old")
	s.putObject(t, s.prefix+"a", "new")
	result := d.runCommand(s.newSnapshotReads(version, "get ~/a", "pause", "get ~/a", "download ~/a").withPauseHandler(func() { s.purgePrefix(t) }))
	requireValues(t, result, "old", "old", fmt.Sprintf("%x", sha256.Sum256([]byte("old"))))
	for _, line := range []string{"get ~/a", "download ~/a", "list ~/"} {
		requireCode(t, d.tryCommand(s.newSnapshotReads(version, line)), "snapshot_too_old")
	}
}

// A pinned snapshot stays readable after a later purge has left the read window.
func testPurgeDuringPinnedSnapshot(t *testing.T, s scenario) {
	s.cluster = s.shortWindowCluster
	d := connectDriver(t, s.language, s.config)
	s.putObject(t, s.prefix+"a", "old")
	// Python and TypeScript pin only within one listing or download, which a pause step cannot interrupt.
	pinned, err := s.rootClient.Snapshot(t.Context())
	requireNoError(t, err)
	defer pinned.Close()
	result := d.runCommand(s.newSnapshotReads(0, "get ~/a", "pause", "list ~/", "download ~/a").withPauseHandler(func() {
		s.putObject(t, s.prefix+"a", "new")
		s.purgePrefix(t)
		// The pin covers no hidden key, so its read fails once the read floor has passed the purge.
		afterPurge := s.putObject(t, s.prefix+"later", "")
		waitUntil(t, func() error {
			s.putObject(t, s.prefix+"later", "")
			if _, err := s.rootClient.ReadAt(t.Context(), afterPurge, quire.Reads{Stats: []string{keyspace.RetentionChangeKey}}); !errors.Is(err, quire.ErrSnapshotTooOld) {
				return errors.Join(fmt.Errorf("the read at version %d did not fail with snapshot_too_old", afterPurge), err)
			}
			return nil
		})
	}))
	requireValues(t, result, "old", s.prefix+"a", fmt.Sprintf("%x", sha256.Sum256([]byte("old"))))
}
