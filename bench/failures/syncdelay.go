//go:build linux

package main

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are struct seccomp_notif and struct seccomp_notif_resp of seccomp_unotify(2).
type (
	syscallNotification struct {
		id uint64
		_  [72]byte
	}
	syscallResponse struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

// interceptSyncs makes fsync and fdatasync wait for addedDelay while isDelayed is set. It applies to the calling
// thread, which must be locked, and to the processes that it starts. Each sync costs two more context switches.
func interceptSyncs(isDelayed *atomic.Bool) error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jt: 1},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("install the seccomp filter for syncs: %w", errno)
	}
	go resumeSyncs(listener, isDelayed)
	return nil
}

// resumeSyncs returns once no thread has the filter of listener.
func resumeSyncs(listener uintptr, isDelayed *atomic.Bool) {
	var delays sync.WaitGroup
	for events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}; ; {
		if _, err := unix.Poll(events, -1); errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil || events[0].Revents&unix.POLLHUP != 0 {
			break
		}
		// Both calls fail if a signal has interrupted the sync, which the kernel then repeats.
		var notification syscallNotification
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&notification))); errno != 0 {
			continue
		}
		delays.Go(func() {
			if isDelayed.Load() {
				time.Sleep(addedDelay)
			}
			response := syscallResponse{id: notification.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			_, _, _ = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&response)))
		})
	}
	delays.Wait()
	_ = unix.Close(int(listener))
}
