//go:build !race

package transport

import (
	"syscall"
	"unsafe"
)

// maxRawSyscallBytes bounds a system call that the scheduler cannot preempt to tens of microseconds.
const maxRawSyscallBytes = 64 << 10

// A system call on a non-blocking socket never sleeps, so the scheduler need not know of it. Telling it
// wakes the runtime's monitor thread in a mostly idle process, and lets that thread hand the processor
// to another one in a busy process. See journal/transport.md.

func readNonblocking(descriptor uintptr, data []byte) (int, error) {
	if len(data) > maxRawSyscallBytes {
		return syscall.Read(int(descriptor), data)
	}
	return runRawSyscall(syscall.SYS_READ, descriptor, data)
}

func writeNonblocking(descriptor uintptr, data []byte) (int, error) {
	if len(data) > maxRawSyscallBytes {
		return syscall.Write(int(descriptor), data)
	}
	return runRawSyscall(syscall.SYS_WRITE, descriptor, data)
}

func runRawSyscall(number, descriptor uintptr, data []byte) (int, error) {
	length, _, errno := syscall.RawSyscall(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)))
	if errno != 0 {
		return 0, errno
	}
	return int(length), nil
}
