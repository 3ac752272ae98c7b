package filetree

import "testing"

// Like FUSE, procfs reports success for a syncfs that does nothing.
func TestSharedSyncIsNotUsedOnAnUnknownFileSystem(t *testing.T) {
	if canSyncFileSystem("/proc") {
		t.Error(`canSyncFileSystem("/proc") is true, expected false`)
	}
}
