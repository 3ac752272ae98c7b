package heapsize

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// assumedMemoryBytes applies on a system that does not report its memory.
const assumedMemoryBytes = 4 << 30

var configuredLimit atomic.Int64

var detectMemoryLimit = sync.OnceValue(func() int64 { return chooseMemoryLimit(memlimit.FromSystem, memlimit.FromCgroup) })

// SetMemoryLimit replaces the detected limit of this process, unless byteCount is 0. It must be called
// before anything sizes a budget.
func SetMemoryLimit(byteCount int64) { configuredLimit.Store(byteCount) }

// GetMemoryLimit returns the lowest of the machine's memory and the limits of the process's cgroup
// and its ancestors, or the argument of SetMemoryLimit.
func GetMemoryLimit() int64 { return cmp.Or(configuredLimit.Load(), detectMemoryLimit()) }

// GetHardMemoryLimit is GetMemoryLimit without the effect of SetMemoryLimit. The kernel enforces it.
func GetHardMemoryLimit() int64 { return detectMemoryLimit() }

func chooseMemoryLimit(getMachineBytes, getCgroupLimit memlimit.Provider) int64 {
	limit, err := getMachineBytes()
	if err != nil {
		limit = assumedMemoryBytes
	}
	if cgroupLimit, err := getCgroupLimit(); err == nil {
		limit = min(limit, cgroupLimit)
	}
	return int64(limit)
}

// LimitCacheBytes returns the size of a cache that has maxBytes in a process with enough memory.
func LimitCacheBytes(maxBytes int) int { return int(min(int64(maxBytes), GetMemoryLimit()/32)) }
