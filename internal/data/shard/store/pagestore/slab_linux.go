package pagestore

import "golang.org/x/sys/unix"

// allocateSlab returns memory outside the Go heap, in huge pages if the kernel has any, or nil.
func allocateSlab(length int) []byte {
	slab, err := unix.Mmap(-1, 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err == nil {
		_ = unix.Madvise(slab, unix.MADV_HUGEPAGE) // Without huge pages, the slab is only slower.
	}
	return slab
}

// freeSlab ignores memory that allocateSlab did not return.
func freeSlab(slab []byte) { _ = unix.Munmap(slab) }
