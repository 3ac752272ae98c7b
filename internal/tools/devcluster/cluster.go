package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

// ClusterFileName is the file in the cluster directory that lists the running nodes.
const ClusterFileName = "cluster.json"

// gracefulStopTimeout is how long Close waits after SIGTERM before it sends SIGKILL.
const gracefulStopTimeout = 15 * time.Second

// NodeInfo describes one node. It is an element of `nodes` in cluster.json.
type NodeInfo struct {
	// ID is the member id when the cluster became ready. A node that later starts on an emptied
	// data directory gets a new one.
	ID  uint64 `json:"id"`
	PID int    `json:"pid"`
	// Endpoint is the address on which the process listens.
	Endpoint string `json:"endpoint"`
	// AdvertiseAddress is the address that other nodes dial and that cluster status shows.
	AdvertiseAddress string `json:"advertise_address"`
	DataDirectory    string `json:"data_directory"`
	LogFile          string `json:"log_file"`
	// Command starts the node again, also on an emptied data directory.
	Command []string `json:"command"`
}

// Cluster is a set of node processes. Its methods are safe for concurrent use, and take the index
// of a node in GetNodes.
type Cluster struct {
	directory     string
	directoryLock io.Closer

	progressMutex sync.Mutex
	progress      io.Writer

	mutex     sync.Mutex
	nodes     []NodeInfo
	processes []*process // The latest run of each node; nil before its first start.
	isClosed  bool
}

// GetNodes returns all nodes, including those that are down.
func (c *Cluster) GetNodes() []NodeInfo {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// GetEndpoints returns the Endpoint of each node.
func (c *Cluster) GetEndpoints() []string {
	var endpoints []string
	for _, node := range c.GetNodes() {
		endpoints = append(endpoints, node.Endpoint)
	}
	return endpoints
}

// IsRunning reports whether a node's process exists. A paused process is running.
func (c *Cluster) IsRunning(index int) bool {
	p, err := c.getProcess(index)
	return err == nil && !p.hasExited()
}

// Kill sends SIGKILL to a node and waits for its exit. It succeeds for a node that is down.
func (c *Cluster) Kill(index int) error {
	p, err := c.getProcess(index)
	if err != nil {
		return err
	}
	p.kill()
	return nil
}

// Signal sends signal to a node and does not wait for its effect.
func (c *Cluster) Signal(index int, signal os.Signal) error {
	p, err := c.getProcess(index)
	if err != nil {
		return err
	}
	if err := p.command.Process.Signal(signal); err != nil {
		return fmt.Errorf("send %v to %s: %w", signal, getNodeName(index), err)
	}
	return nil
}

// Restart starts a node again, after killing it if it is running, and updates cluster.json.
// It does not wait until the node serves requests.
func (c *Cluster) Restart(index int) error {
	if err := c.Kill(index); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return errors.New("cluster is closed")
	}
	if !c.processes[index].hasExited() {
		return nil // A concurrent Restart has started it.
	}
	if err := c.startNodeLocked(index); err != nil {
		return err
	}
	return c.writeClusterFileLocked()
}

// Close stops all nodes, gracefully if they respond in time, and removes cluster.json. The data
// directories and logs stay.
func (c *Cluster) Close() error {
	c.mutex.Lock()
	wasClosed := c.isClosed
	c.isClosed = true
	processes := slices.DeleteFunc(slices.Clone(c.processes), func(p *process) bool { return p == nil })
	c.mutex.Unlock()
	if wasClosed {
		return nil
	}

	removeErr := c.removeClusterFile()
	for _, p := range processes {
		p.isExitExpected.Store(true)
		// Signal fails only for a process that has exited. SIGCONT lets a paused one handle SIGTERM.
		_ = p.command.Process.Signal(syscall.SIGTERM)
		_ = p.command.Process.Signal(syscall.SIGCONT)
	}
	ctx, cancel := context.WithTimeout(context.Background(), gracefulStopTimeout)
	defer cancel()
	for _, p := range processes {
		select {
		case <-p.exited:
		case <-ctx.Done():
			p.kill()
		}
	}
	return errors.Join(removeErr, c.directoryLock.Close())
}

func (c *Cluster) getProcess(index int) (*process, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index < 0 || index >= len(c.processes) {
		return nil, fmt.Errorf("node index %d is outside 0 to %d", index, len(c.processes)-1)
	}
	return c.processes[index], nil
}

func (c *Cluster) startNodeLocked(index int) error {
	node := c.nodes[index]
	p, err := startProcess(node.Command, node.LogFile, func(state *os.ProcessState) {
		c.reportProgress("%s (%s) exited (%v) and stays down; its log is %s", getNodeName(index), node.Endpoint, state, node.LogFile)
	})
	if err != nil {
		return fmt.Errorf("start %s: %w", getNodeName(index), err)
	}
	c.processes[index], c.nodes[index].PID = p, p.command.Process.Pid
	return nil
}

func (c *Cluster) writeClusterFileLocked() error {
	return writeJSONFile(filepath.Join(c.directory, ClusterFileName), map[string]any{"nodes": c.nodes})
}

func (c *Cluster) removeClusterFile() error {
	if err := os.Remove(filepath.Join(c.directory, ClusterFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (c *Cluster) reportProgress(format string, arguments ...any) {
	if c.progress == nil {
		return
	}
	c.progressMutex.Lock()
	defer c.progressMutex.Unlock()
	fmt.Fprintf(c.progress, format+"\n", arguments...)
}
