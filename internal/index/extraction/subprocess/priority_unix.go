//go:build unix

package subprocess

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// niceness leaves the child a tenth of a contended core, so that the index still advances.
const niceness = 10

// oomScoreAdjustment makes Linux kill the child, which has no state, before the node when memory is exhausted.
const oomScoreAdjustment = "1000"

// startWithLowPriority uses a process group, since on Linux the priority of a process is that of one thread.
func startWithLowPriority(child *exec.Cmd) error {
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := child.Start(); err != nil {
		return err
	}
	_ = syscall.Setpriority(syscall.PRIO_PGRP, child.Process.Pid, niceness)                                   // It fails if the priority is already lower.
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", child.Process.Pid), []byte(oomScoreAdjustment), 0) // Only Linux has the file.
	return nil
}
