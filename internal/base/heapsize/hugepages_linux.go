package heapsize

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// maxCollapseTime bounds the work of one call. A range that is in huge pages already takes almost none.
	maxCollapseTime = 100 * time.Millisecond
)

// collapseHeap moves the used parts of the mapping that contains heapAddress into huge pages, unless it
// is larger than maxBytes. The runtime does not ask for them, and most kernels give them only on request.
// Any failure, as on Linux before 6.1, leaves small pages. See journal/huge-pages.md.
func collapseHeap(heapAddress uintptr, maxBytes int64) {
	process, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := process.ProcMaps()
	for _, mapping := range mappings {
		if heapAddress < mapping.StartAddr || heapAddress >= mapping.EndAddr || int64(mapping.EndAddr-mapping.StartAddr) > maxBytes {
			continue
		}
		startTime, address := time.Now(), (mapping.StartAddr+hugePageBytes-1)&^(hugePageBytes-1)
		for ; address+hugePageBytes <= mapping.EndAddr && time.Since(startTime) < maxCollapseTime; address += hugePageBytes {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_COLLAPSE)
		}
	}
}
