//go:build !linux

package cli

// makeSessionDirectory returns no directory, since this platform has no tmpfs.
func makeSessionDirectory(string) (string, error) { return "", nil }
