package heapsize

import (
	"os"
	"runtime/debug"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	advisedStackBytes = 128 << 20
	// frameBytes leaves room for callees. A stack that overflowed would be copied, and so become resident.
	frameBytes = advisedStackBytes - 64<<10
)

// adviseHugePages maps the next byteCount bytes of the heap, and asks for huge pages there. A busy node would otherwise take
// 300,000 page faults a second while its heap grows. The runtime has no such setting, so the address space is borrowed as
// stacks, which unlike allocations are never zeroed. See journal/heap.md.
func adviseHugePages(byteCount int64) {
	if byteCount < advisedStackBytes {
		return
	}
	var advised, finished sync.WaitGroup
	advised.Add(int(byteCount / advisedStackBytes))
	for range byteCount / advisedStackBytes {
		finished.Go(func() {
			callBelowFrame(func() {
				var marker byte
				start := uintptr(unsafe.Pointer(&marker)) &^ uintptr(os.Getpagesize()-1)
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, frameBytes, unix.MADV_HUGEPAGE) // Without them, the kernel uses small pages.
				advised.Done()
				advised.Wait()
			}, nil)
		})
	}
	finished.Wait()
	// The runtime counts the stacks as resident until then.
	debug.FreeOSMemory()
}

// callBelowFrame calls run below an untouched stack frame of frameBytes. neverCalled must be nil: the compiler reserves the frame for its result.
//
//go:noinline
func callBelowFrame(run func(), neverCalled func() [frameBytes]byte) {
	run()
	if neverCalled != nil {
		neverCalled()
	}
}
