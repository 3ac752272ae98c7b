//go:build !unix

package subprocess

import "os/exec"

func startWithLowPriority(child *exec.Cmd) error { return child.Start() }
