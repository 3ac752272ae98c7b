//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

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

	// signalMutex orders pauseBriefly with the faults, which may replace the process or leave it stopped.
	signalMutex sync.Mutex
	isFaulted   bool
	process     *os.Process
	exited      chan struct{}
}

// assignCores gives the node an equal share of the cores, so that its catch-up takes none from the others. The
// generator counts as one more node. Without a core for each, all share all cores.
func (s *server) assignCores(nodeCount int) (processorCount int, err error) {
	if err := unix.SchedGetaffinity(0, &s.cores); err != nil {
		return 0, fmt.Errorf("read the CPU affinity: %w", err)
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
	return cmp.Or(shareCount, 2), nil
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
	s.signalMutex.Lock()
	defer s.signalMutex.Unlock()
	s.process, s.exited, s.isFaulted = command.Process, exited, false
	return nil
}

// sendSignal begins a fault, or ends it with SIGCONT.
func (s *server) sendSignal(signal os.Signal) error {
	s.signalMutex.Lock()
	defer s.signalMutex.Unlock()
	s.isFaulted = signal != syscall.SIGCONT
	return s.process.Signal(signal)
}

// pauseBriefly stops the process for duration. It sends no signal during a fault.
func (s *server) pauseBriefly(duration time.Duration) error {
	signalUnlessFaulted := func(signal os.Signal) error {
		s.signalMutex.Lock()
		defer s.signalMutex.Unlock()
		if s.isFaulted {
			return nil
		}
		return s.process.Signal(signal)
	}
	err := signalUnlessFaulted(syscall.SIGSTOP)
	time.Sleep(duration)
	return errors.Join(err, signalUnlessFaulted(syscall.SIGCONT))
}

func signalServers(nodes []*server, signal os.Signal) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, node.sendSignal(signal))
	}
	return err
}

func killServers(nodes []*server) (err error) {
	// All stop first, so that none observes the exit of another.
	_ = signalServers(nodes, syscall.SIGSTOP) // stopProcess reports the same errors.
	for _, node := range nodes {
		err = errors.Join(err, node.stopProcess(syscall.SIGKILL))
	}
	return err
}

func startServers(nodes []*server) (err error) {
	for _, node := range nodes {
		err = errors.Join(err, node.startProcess())
	}
	return err
}

// stopProcess waits for the exit. It fails if the process had already exited.
func (s *server) stopProcess(signal os.Signal) error {
	err := s.sendSignal(signal)
	if errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("the node at %s exited by itself; its log is %s", s.endpoint, s.logFile.Name())
	} else if err == nil {
		<-s.exited
	}
	return err
}
