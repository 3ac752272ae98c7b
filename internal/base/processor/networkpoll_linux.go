package processor

import (
	"encoding/binary"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// pollEvents bounds the file descriptors of waitForNetworkPoll. Each is opened at its first use, and never closed.
var pollEvents [32]pollEvent

// pollEvent is an eventfd in the runtime's edge-triggered poller, so each write causes an event without a read.
type pollEvent struct {
	mutex sync.Mutex
	file  syscall.RawConn
}

// waitForNetworkPoll blocks until the runtime next polls the network. It returns false if no eventfd is available.
func waitForNetworkPoll() (hasWaited bool) {
	for index := range pollEvents {
		if event := &pollEvents[index]; event.mutex.TryLock() {
			err := event.signalAndWait()
			event.mutex.Unlock()
			return err == nil
		}
	}
	return false
}

func (e *pollEvent) signalAndWait() error {
	if e.file == nil {
		descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
		if err != nil {
			return err
		}
		if e.file, err = os.NewFile(uintptr(descriptor), "eventfd").SyscallConn(); err != nil {
			return err
		}
	}
	isSignaled := false
	// Read discards earlier events before its first callback, so the write must be inside it.
	return e.file.Read(func(descriptor uintptr) (isDone bool) {
		if isSignaled {
			return true
		}
		var increment [8]byte
		binary.NativeEndian.PutUint64(increment[:], 1)
		_, err := unix.Write(int(descriptor), increment[:])
		isSignaled = true
		return err != nil
	})
}
