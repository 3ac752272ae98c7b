package workload

import (
	"time"

	"golang.org/x/sys/unix"
)

// SleepPrecisely blocks its thread for about duration. time.Sleep rounds short waits of an idle
// process up to a millisecond, which would be added to every latency.
func SleepPrecisely(duration time.Duration) {
	interval := unix.NsecToTimespec(duration.Nanoseconds())
	_ = unix.Nanosleep(&interval, nil) // The scheduler repeats an interrupted sleep.
}

// getProcessCPUTime returns the user and system time of this process, or 0 if it is unknown.
func getProcessCPUTime() time.Duration {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		return 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
