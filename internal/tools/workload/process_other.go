//go:build !linux

package workload

import "time"

// SleepPrecisely is time.Sleep on this operating system.
func SleepPrecisely(duration time.Duration) { time.Sleep(duration) }

// getProcessCPUTime returns 0, which the report shows as unknown.
func getProcessCPUTime() time.Duration { return 0 }
