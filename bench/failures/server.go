//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// server is one node and its latest process.
type server struct {
	index     int
	endpoint  string
	namespace *os.File
	logFile   *os.File
	binary    string
	cores     unix.CPUSet
	arguments []string
	// isSyncDelayed affects a process that was started while interceptsSyncs was set.
	interceptsSyncs bool
	isSyncDelayed   atomic.Bool

	process *os.Process
	exited  chan struct{}
}

// assignCores gives the node an equal share of the cores, so that its catch-up takes none from the others. The
// generator counts as one more node. Without a core for each, all share all cores.
func (s *server) assignCores(nodeCount int) error {
	if err := unix.SchedGetaffinity(0, &s.cores); err != nil {
		return fmt.Errorf("read the CPU affinity: %w", err)
	}
	coreCount := s.cores.Count()
	shareCount := coreCount / (nodeCount + 1)
	for core, rank := 0, 0; shareCount > 0 && rank < coreCount; core++ {
		if s.cores.IsSet(core) {
			if rank/shareCount != s.index {
				s.cores.Clear(core)
			}
			rank++
		}
	}
	s.arguments = append(s.arguments, "--max-procs", fmt.Sprint(cmp.Or(shareCount, 2)))
	return nil
}

func (s *server) startProcess() error {
	command := exec.Command(s.binary, s.arguments...)
	command.Stdout, command.Stderr = s.logFile, s.logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true}
	started, exited := make(chan error), make(chan struct{})
	go func() {
		defer close(exited)
		// The child inherits the namespace, the cores and the filter of this thread, and is killed when the thread exits.
		runtime.LockOSThread()
		err := errors.Join(unix.Setns(int(s.namespace.Fd()), unix.CLONE_NEWNET), unix.SchedSetaffinity(0, &s.cores))
		if err == nil && s.interceptsSyncs {
			err = interceptSyncs(&s.isSyncDelayed)
		}
		if err == nil {
			err = command.Start()
		}
		if started <- err; err == nil {
			_ = command.Wait() // Most processes end by a signal.
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s at %s: %w", s.binary, s.endpoint, err)
	}
	s.process, s.exited = command.Process, exited
	return nil
}

// stopProcess waits for the exit. It fails if the process had already exited.
func (s *server) stopProcess(signal os.Signal) error {
	err := s.process.Signal(signal)
	if errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("the node at %s exited by itself; its log is %s", s.endpoint, s.logFile.Name())
	} else if err == nil {
		<-s.exited
	}
	return err
}
