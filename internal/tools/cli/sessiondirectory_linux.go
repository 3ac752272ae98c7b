package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// makeSessionDirectory returns node.Config.SessionDirectory, a directory of this user in parent.
func makeSessionDirectory(parent string) (string, error) {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(parent, &fileSystem); err != nil {
		return "", fmt.Errorf("examine %s: %w", parent, err)
	} else if fileSystem.Type != unix.TMPFS_MAGIC {
		return "", fmt.Errorf("%s is no tmpfs, so a disk image may include it", parent)
	}
	path := filepath.Join(parent, fmt.Sprint("quire-", os.Geteuid()))
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", err
	}
	var status unix.Stat_t
	if err := unix.Lstat(path, &status); err != nil {
		return "", fmt.Errorf("examine %s: %w", path, err)
	} else if status.Mode&unix.S_IFMT != unix.S_IFDIR || status.Mode&0o077 != 0 || int(status.Uid) != os.Geteuid() {
		return "", fmt.Errorf("%s has mode %#o and owner %d, expected a directory with mode 0700 and owner %d", path, status.Mode, status.Uid, os.Geteuid())
	}
	return path, nil
}
