package disk

import (
	"os"
	"syscall"
	_ "unsafe" // for go:linkname

	"github.com/cockroachdb/pebble/v2/vfs"
)

func syncFile(target vfs.File) error {
	return syncWithoutProcessor(target, syscall.SYS_FSYNC, target.Sync)
}

func syncFileData(target vfs.File) error {
	return syncWithoutProcessor(target, syscall.SYS_FDATASYNC, target.SyncData)
}

// syncWithoutProcessor calls fallback unless target is a file of the operating system.
func syncWithoutProcessor(target vfs.File, syscallNumber uintptr, fallback func() error) error {
	systemFile, isSystemFile := target.(syscall.Conn)
	if !isSystemFile {
		return fallback()
	}
	rawFile, err := systemFile.SyscallConn()
	if err != nil {
		return err
	}
	errno := syscall.EINTR
	err = rawFile.Control(func(descriptor uintptr) {
		for errno == syscall.EINTR {
			errno = runBlockingSyscall(syscallNumber, descriptor)
		}
	})
	if err == nil && errno != 0 {
		return os.NewSyscallError("sync", errno)
	}
	return err
}

// runBlockingSyscall releases the goroutine's processor before the call. An ordinary system call keeps it
// until the runtime's monitor thread takes it away, up to 20 ms later, so GOMAXPROCS concurrent syncs
// stop the whole process. See journal/wake-ups.md.
//
// The stack must not grow between the two runtime calls.
//
//go:nosplit
//go:norace
func runBlockingSyscall(number, descriptor uintptr) syscall.Errno {
	enterBlockingSyscall()
	_, _, errno := syscall.RawSyscall(number, descriptor, 0, 0)
	exitSyscall()
	return errno
}

// The runtime keeps the names and signatures of these two functions stable: https://go.dev/issue/67401.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()
