package membership

import "github.com/cockroachdb/pebble/v2/vfs"

// The log of a release before 0.5.0 has no wall times. Only the modification times of its files can expose a backward
// clock step during the upgrade. See journal/bugs/bug-W8-unrecorded-date.md.

// GetLegacyEndMs returns Identity.LegacyEndMs.
func (m *Member) GetLegacyEndMs() uint64 { return m.getIdentity().GetLegacyEndMs() }

// findLastWriteMs returns the latest modification time of the files at or under path, or 0.
// It ignores errors, which the voter reports when it opens those files.
func findLastWriteMs(fileSystem vfs.FS, path string) (timeMs uint64) {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return 0
	} else if !info.IsDir() {
		return uint64(max(info.ModTime().UnixMilli(), 0))
	}
	names, _ := fileSystem.List(path)
	for _, name := range names {
		timeMs = max(timeMs, findLastWriteMs(fileSystem, fileSystem.PathJoin(path, name)))
	}
	return timeMs
}
