//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes leaves a node in its parent's process group. Without a parent-death signal,
// that is how a terminal's hangup reaches it.
func newProcessAttributes() *syscall.SysProcAttr { return nil }
