package heapsize

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages asks for transparent huge pages in the next byteCount bytes of the heap. Many
// systems give them only on request, which the runtime does not make. It allocates that much without
// touching it, advises it and frees it; the runtime keeps the mapping and reuses its lowest addresses first.
func adviseHugePages(byteCount int) {
	// The runtime would abort on a system that refuses to overcommit.
	probe, err := unix.Mmap(-1, 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return
	}
	err = unix.Madvise(probe, unix.MADV_HUGEPAGE)
	if unix.Munmap(probe) != nil || err != nil {
		return
	}
	_ = unix.Madvise(make([]byte, byteCount), unix.MADV_HUGEPAGE) // Without huge pages, the heap is only slower.
	debug.FreeOSMemory()
}
