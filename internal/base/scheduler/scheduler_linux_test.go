package scheduler

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"
)

const childVariable = "QUIRE_TEST_SCHEDULER_CHILD"

// The child prints its process id, and GODEBUG as the runtime read it and as a further child would.
func init() {
	if os.Getenv(childVariable) == "" {
		return
	}
	LimitMonitorPolling()
	environment, _ := os.ReadFile("/proc/self/environ")
	fmt.Printf("%d %s %s", os.Getpid(), regexp.MustCompile("GODEBUG=[^\x00]*").Find(environment), os.Getenv("GODEBUG"))
	os.Exit(0)
}

func TestLimitMonitorPollingKeepsTheProcessAndItsSettings(t *testing.T) {
	for settings, expectedSettings := range map[string]string{
		"":               monitorSetting,
		"madvdontneed=1": "madvdontneed=1" + monitorSetting,
		"schedtrace=0":   "schedtrace=0",
	} {
		child := exec.CommandContext(t.Context(), os.Args[0])
		child.Env = append(os.Environ(), childVariable+"=1", "GODEBUG="+settings)
		output, err := child.Output()
		if err != nil {
			t.Fatal(err)
		}
		if expected := fmt.Sprintf("%d GODEBUG=%s %s", child.Process.Pid, expectedSettings, settings); string(output) != expected {
			t.Errorf("with GODEBUG=%s the child printed %q; expected %q", settings, output, expected)
		}
	}
}
