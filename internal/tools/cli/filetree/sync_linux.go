package filetree

import (
	"io/fs"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// canSyncFileSystem reports whether syncfs is known to work on the file system of path. On FUSE it
// succeeds without reaching the server.
func canSyncFileSystem(path string) bool {
	var status unix.Statfs_t
	return unix.Statfs(path, &status) == nil && slices.Contains([]uint32{
		unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.OVERLAYFS_SUPER_MAGIC,
	}, uint32(status.Type))
}

// syncFileSystem makes every file on the file system of root durable.
func syncFileSystem(root *os.Root) error {
	directory, err := root.Open(".")
	if err != nil {
		return err
	}
	defer directory.Close()
	return os.NewSyscallError("syncfs", unix.Syncfs(int(directory.Fd())))
}

func isSameDevice(a, b fs.FileInfo) bool {
	return a.Sys().(*syscall.Stat_t).Dev == b.Sys().(*syscall.Stat_t).Dev
}
