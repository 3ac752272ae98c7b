package filetree

import (
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const canSyncFileSystem = true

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
