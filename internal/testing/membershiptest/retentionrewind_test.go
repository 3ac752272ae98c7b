package membershiptest

import (
	"maps"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

// Every replica has applied the dropped commits, and rewinds.
func TestRewindUndoesDroppedChangesOfTheRetentions(t *testing.T) {
	runCluster(t, newSeparatedOptions(6), func(t *testing.T, f *fixture) {
		requireVersion := func(version quire.Version, err error) quire.Version {
			t.Helper()
			f.requireNoError(err)
			return version
		}
		client, versions := f.Connect(3), map[string]quire.Version{}
		expected := map[string]time.Duration{"purged/": time.Hour, "removed/": time.Hour, "shortened/": time.Hour}
		for prefix, duration := range expected {
			requireVersion(client.SetRetention(t.Context(), prefix, duration))
			first, err := client.Put(t.Context(), prefix+"key", []byte("first"))
			f.requireNoError(err)
			_, err = client.Put(t.Context(), prefix+"key", []byte("second"))
			versions[prefix+"key"] = requireVersion(first.Version, err)
		}
		time.Sleep(3 * time.Second)
		f.CutPower(laggingIndex)
		time.Sleep(5 * time.Second)
		image := f.CopyDisk(revertedIndex)
		requireVersion(client.Purge(t.Context(), "purged/"))
		for prefix, duration := range map[string]time.Duration{"removed/": 0, "shortened/": time.Millisecond, "added/": time.Hour} {
			requireVersion(client.SetRetention(t.Context(), prefix, duration, quire.AllowErasure()))
		}
		time.Sleep(3 * time.Second)
		f.recoverFromImage(image)
		f.restartNodes(holderIndex, 3, 4, 5)
		f.waitUntilSettled(6)
		for index := 3; index < 6; index++ {
			client := f.Connect(index)
			retentions, err := client.ListRetentions(t.Context(), "")
			f.requireNoError(err)
			durations := map[string]time.Duration{}
			for _, retention := range retentions {
				durations[retention.Prefix] = retention.Duration
			}
			if !maps.Equal(durations, expected) {
				t.Errorf("node %d lists the retentions %v, expected %v", index, durations, expected)
			}
			for key, version := range versions {
				snapshot, err := client.SnapshotAt(t.Context(), version)
				f.requireNoError(err)
				if object, err := snapshot.Get(t.Context(), key); err != nil || string(object.Body) != "first" {
					t.Errorf("node %d returned error %v for %q at version %d, expected its first body", index, err, key, version)
				}
				snapshot.Close()
			}
		}
	})
}
