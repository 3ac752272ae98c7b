package workload

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A wait above minSpinWait, which only low rates have, spins for its last spinDuration.
	// That covers the wakeup latency of an idle core.
	minSpinWait  = 500 * time.Microsecond
	spinDuration = 300 * time.Microsecond
)

// SleepPrecisely waits for at most about duration; the caller checks the clock and repeats it.
// time.Sleep rounds the short waits of an idle process up to a millisecond, which would be added
// to every latency. See journal/workload.md.
func SleepPrecisely(duration time.Duration) {
	deadline := time.Now().Add(duration)
	// The worker of the previous arrival runs on this thread instead of waiting for another to wake.
	runtime.Gosched()
	switch remaining := time.Until(deadline); {
	case remaining > minSpinWait:
		if blockThread(remaining-spinDuration) == nil {
			for time.Now().Before(deadline) {
				continue
			}
		}
	case remaining > 0:
		_ = blockThread(remaining) // The caller repeats an interrupted wait.
	}
}

func blockThread(duration time.Duration) error {
	return unix.Nanosleep(new(unix.NsecToTimespec(duration.Nanoseconds())), nil)
}

// getProcessCPUTime returns the user and system time of this process, or 0 if it is unknown.
func getProcessCPUTime() time.Duration {
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		return 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
