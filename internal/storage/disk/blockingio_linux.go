//go:build amd64 || arm64

package disk

import (
	"cmp"
	"errors"
	"io"
	"os"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// An ordinary system call keeps its processor of the Go scheduler until the runtime's monitor thread takes
// it away, up to 20 ms later, so GOMAXPROCS concurrent waits for the device stop the whole process. The
// functions in this file release the processor before such a wait. For a file that is not one of the
// operating system, they call its own methods. See journal/wake-ups.md.

// systemFile is implemented by the files of vfs.Default.
type systemFile interface {
	syscall.Conn
	Name() string
}

func syncFile(target vfs.File) error {
	if system, isSystemFile := target.(systemFile); isSystemFile {
		return runSyncSyscall(system, unix.SYS_FSYNC)
	}
	return target.Sync()
}

func syncFileData(target vfs.File) error {
	if system, isSystemFile := target.(systemFile); isSystemFile {
		return runSyncSyscall(system, unix.SYS_FDATASYNC)
	}
	return target.SyncData()
}

func runSyncSyscall(system systemFile, number uintptr) error {
	return useDescriptor(system, "sync", func(descriptor uintptr) error {
		_, err := runBlockingSyscall(number, descriptor, 0, 0, 0)
		return err
	})
}

func syncFileTo(target vfs.File, length int64) (isFullSync bool, err error) {
	if system, isSystemFile := target.(systemFile); isSystemFile {
		return false, useDescriptor(system, "write back", func(descriptor uintptr) error { return ContinueWriteback(descriptor, length) })
	}
	return target.SyncTo(length)
}

// ContinueWriteback waits for the running writes of a file below end, and starts those of its other dirty
// pages there. Its error is that of a failed sync. It does nothing for vfs.InvalidFd.
func ContinueWriteback(descriptor uintptr, end int64) error {
	if descriptor == vfs.InvalidFd {
		return nil
	}
	_, err := runBlockingSyscall(unix.SYS_SYNC_FILE_RANGE, descriptor, 0, uintptr(end), unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	// A sandbox may lack or forbid the call.
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EPERM) || errors.Is(err, unix.EINVAL) {
		return nil
	}
	return err
}

// readFileAt keeps the processor for the bytes that are in the page cache.
func readFileAt(target vfs.File, buffer []byte, offset int64) (readCount int, err error) {
	system, isSystemFile := target.(systemFile)
	if !isSystemFile || offset < 0 {
		return target.ReadAt(buffer, offset)
	}
	err = useDescriptor(system, "read", func(descriptor uintptr) error {
		if count, err := unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, unix.RWF_NOWAIT); err == nil {
			readCount = count
		}
		for readCount < len(buffer) {
			count, err := runBlockingSyscall(unix.SYS_PREAD64, descriptor,
				uintptr(unsafe.Pointer(&buffer[readCount])), uintptr(len(buffer)-readCount), uintptr(offset)+uintptr(readCount))
			if err != nil || count == 0 {
				return err
			}
			readCount += count
		}
		return nil
	})
	if readCount < len(buffer) {
		err = cmp.Or(err, io.EOF)
	}
	return readCount, err
}

// useDescriptor keeps system open while action runs.
func useDescriptor(system systemFile, operation string, action func(descriptor uintptr) error) error {
	var actionErr error
	rawFile, err := system.SyscallConn()
	if err == nil {
		err = rawFile.Control(func(descriptor uintptr) { actionErr = action(descriptor) })
	}
	if err = cmp.Or(err, actionErr); err != nil {
		return &os.PathError{Op: operation, Path: system.Name(), Err: err}
	}
	return nil
}

// runBlockingSyscall repeats the call after EINTR.
//
//go:uintptrescapes
func runBlockingSyscall(number, descriptor, first, second, third uintptr) (int, error) {
	for {
		if result, errno := runWithoutProcessor(number, descriptor, first, second, third); errno == 0 {
			return int(result), nil
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

// The stack must not grow between the two runtime calls.
//
//go:nosplit
//go:norace
//go:noinline
func runWithoutProcessor(number, descriptor, first, second, third uintptr) (uintptr, syscall.Errno) {
	enterBlockingSyscall()
	result, _, errno := syscall.RawSyscall6(number, descriptor, first, second, third, 0, 0)
	exitSyscall()
	return result, errno
}

// The runtime keeps the names and signatures of these two functions stable: https://go.dev/issue/67401.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()
