//go:build !unix

package connectionlimit

import "math"

// GetOpenFileLimit returns that of the process.
func GetOpenFileLimit() int64 { return math.MaxInt32 }
