//go:build unix

package connectionlimit

import (
	"math"
	"syscall"
)

// GetOpenFileLimit returns that of the process.
func GetOpenFileLimit() int64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int64(min(limit.Cur, math.MaxInt32))
}
