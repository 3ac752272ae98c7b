package devcluster

import "syscall"

// newProcessAttributes ties a node's life to its parent's. The node has its own process group, so
// that a terminal's interrupt reaches only the parent, which then stops the nodes.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
