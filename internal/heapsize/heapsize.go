// Package heapsize makes the garbage collector run less often in a process whose live heap is small
// beside its allocation rate.
package heapsize

import (
	"os"
	"runtime"
)

// headroomPerProcessor follows the processor count because the allocation rate does.
const headroomPerProcessor = 32 << 20

// ballast has no pointers and is never written, so it is neither scanned nor resident.
var ballast []byte //nolint:unused // Only its size matters.

// AddHeadroom lets 32 MiB more per processor be allocated between collections, up to 1 GiB, unless
// GOGC or GOMEMLIMIT is set.
func AddHeadroom() {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		ballast = make([]byte, min(runtime.GOMAXPROCS(0), 32)*headroomPerProcessor)
	}
}
