//go:build unix

package subprocess

import (
	"os/exec"
	"syscall"
)

// niceness leaves the child a tenth of a contended core, so that the index still advances.
const niceness = 10

// startWithLowPriority uses a process group, since on Linux the priority of a process is that of one thread.
func startWithLowPriority(child *exec.Cmd) error {
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := child.Start(); err != nil {
		return err
	}
	_ = syscall.Setpriority(syscall.PRIO_PGRP, child.Process.Pid, niceness) // It fails if the priority is already lower.
	return nil
}
