//go:build linux

package main

import (
	"log"
	"os"
	"syscall"
	"time"
	"unsafe"
)

// preciseTimer is a Linux timerfd. Go's timers expire up to 1 ms late in an idle process.
type preciseTimer struct {
	descriptor uintptr
	file       *os.File
	buffer     [8]byte
}

func newPreciseTimer() *preciseTimer {
	const clockMonotonic = 1
	descriptor, _, errno := syscall.RawSyscall(syscall.SYS_TIMERFD_CREATE, clockMonotonic, syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	if errno != 0 {
		log.Fatalf("timerfd_create: %v", errno)
	}
	return &preciseTimer{descriptor: descriptor, file: os.NewFile(descriptor, "timerfd")}
}

func (t *preciseTimer) setDelay(delay time.Duration) {
	setting := [2]syscall.Timespec{1: syscall.NsecToTimespec(max(1, int64(delay)))}
	_, _, errno := syscall.RawSyscall6(syscall.SYS_TIMERFD_SETTIME, t.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	if errno != 0 {
		log.Fatalf("timerfd_settime with delay %v: %v", delay, errno)
	}
}

func (t *preciseTimer) waitForExpiry() {
	if _, err := t.file.Read(t.buffer[:]); err != nil {
		log.Fatal(err)
	}
}
