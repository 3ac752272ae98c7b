package devcluster

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
)

const logTailBytes = 2048

// process is one run of a node.
type process struct {
	command *exec.Cmd
	// isExitExpected suppresses the report of an exit that the Cluster itself caused.
	isExitExpected atomic.Bool
	// exited is closed once the process has been reaped and command.ProcessState is set.
	exited chan struct{}
}

// startProcess runs arguments with its output appended to logPath.
func startProcess(arguments []string, logPath string, onUnexpectedExit func(*os.ProcessState)) (*process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()

	p := &process{command: exec.Command(arguments[0], arguments[1:]...), exited: make(chan struct{})}
	p.command.Stdout, p.command.Stderr = logFile, logFile
	p.command.Env = append(os.Environ(), "QUIRE_CLUSTER_KEY=")
	p.command.SysProcAttr = newProcessAttributes()
	started := make(chan error)
	go func() {
		defer close(p.exited)
		// Linux sends the parent-death signal when the creating thread exits, so that thread is
		// reserved for as long as the child runs.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := p.command.Start()
		started <- err
		if err != nil {
			return
		}
		_ = p.command.Wait() // ProcessState holds the result.
		if !p.isExitExpected.Load() {
			onUnexpectedExit(p.command.ProcessState)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// kill ends the process at once and waits until it has been reaped.
func (p *process) kill() {
	p.isExitExpected.Store(true)
	_ = p.command.Process.Kill() // Fails only if the process has already exited.
	<-p.exited
}

// readLogTail returns the last whole lines of a log, or "" if it cannot be read.
func readLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	_, seekErr := file.Seek(-logTailBytes, io.SeekEnd)
	tail, _ := io.ReadAll(file)
	if isTruncated := seekErr == nil; isTruncated {
		tail = tail[bytes.IndexByte(tail, '\n')+1:]
	}
	return string(bytes.TrimSpace(tail))
}
