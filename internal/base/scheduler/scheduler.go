// Package scheduler reduces the thread wake-ups of the Go runtime in a server process.
package scheduler

import (
	"os"
	"runtime"
	"strings"
	"syscall"
)

// monitorSetting asks for a line of scheduler statistics on standard error at the longest possible interval,
// 24.8 days of the machine's uptime. Its side effect is that the runtime's monitor thread never parks.
const monitorSetting = ",schedtrace=2147483647"

// LimitMonitorPolling executes the program again, in the same process, with a runtime setting that can only be
// given at the start. Without it, the first system call after each idle moment makes the monitor thread poll
// every 20 µs instead of every 10 ms, which causes up to half of a node's context switches. The setting
// requires that waits for the disk release their processors, as those of package disk do. See journal/wake-ups.md.
//
// The caller must be an init function, since only the main thread has the parent-death signal.
// LimitMonitorPolling returns if GODEBUG has a schedtrace setting or the execution fails.
func LimitMonitorPolling() {
	settings := os.Getenv("GODEBUG")
	if executable, err := os.Executable(); err == nil && runtime.GOOS == "linux" && !strings.Contains(settings, "schedtrace=") {
		if os.Setenv("GODEBUG", settings+monitorSetting) == nil {
			_ = syscall.Exec(executable, os.Args, os.Environ())
		}
	}
	// Child processes must not inherit the setting.
	_ = os.Setenv("GODEBUG", strings.TrimSuffix(settings, monitorSetting))
}
