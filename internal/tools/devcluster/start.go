package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
)

const (
	// maxSmallClusterNodeCount is the largest cluster for which the fault tolerance has a default.
	maxSmallClusterNodeCount   = 9
	largeClusterFaultTolerance = 2
	// seedCount is the number of other nodes in each node's --join.
	seedCount = 8
	// minProcessorsPerNode leaves a busy voter or gateway of a large cluster some parallelism.
	minProcessorsPerNode = 4
)

// Options configures Start.
type Options struct {
	// Binary is the quire executable.
	Binary string
	// Directory holds the data and logs. It is created if absent and reused otherwise.
	Directory string
	// NodeCount is 1 to MaxNodeCount. 0 means that of the existing cluster, or DefaultNodeCount.
	NodeCount int
	// BasePort is the first node's port. 0 means that of the existing cluster, or DefaultBasePort.
	BasePort int
	// DefaultBasePort applies to a new cluster without BasePort. 0 means any free ports.
	DefaultBasePort int
	// Init applies to a new cluster only. Above 9 nodes its FaultTolerance defaults to 2.
	Init quire.InitOptions
	// Progress, if set, receives a line for each step of the start and each unexpected node exit.
	Progress io.Writer
	// GetAdvertiseAddress, if set, returns the address of a proxy in front of a node.
	GetAdvertiseAddress func(index int, listenAddress string) string
}

// Start starts the nodes, initializes the cluster if it is new, waits until it accepts commits and
// writes cluster.json. ctx limits only the start; the nodes run until Close.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if options.NodeCount < 0 || options.NodeCount > MaxNodeCount {
		return nil, fmt.Errorf("%w: node count %d is outside 1 to %d", ErrInvalidOptions, options.NodeCount, MaxNodeCount)
	}
	if options.Directory == "" {
		return nil, fmt.Errorf("%w: directory is empty", ErrInvalidOptions)
	}
	binary, err := exec.LookPath(options.Binary)
	if err != nil {
		return nil, err
	}
	// Absolute paths make each node's command independent of the working directory.
	if options.Binary, err = filepath.Abs(binary); err != nil {
		return nil, err
	}
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(options.Directory, 0o755); err != nil {
		return nil, err
	}
	directoryLock, err := vfs.Default.Lock(filepath.Join(options.Directory, "dev.lock"))
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w; stop the `quire dev` that uses it, or choose another --dir", options.Directory, err)
	}
	c := &Cluster{directory: options.Directory, directoryLock: directoryLock, progress: options.Progress}
	if err := c.startNodes(ctx, options); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) startNodes(ctx context.Context, options Options) error {
	if err := c.removeClusterFile(); err != nil {
		return err
	}
	clusterLayout, err := resolveLayout(options)
	if err != nil {
		return err
	}
	layoutPath := filepath.Join(c.directory, layoutFileName)
	if err := writeJSONFile(layoutPath, clusterLayout); err != nil {
		return err
	}
	if clusterLayout.IsInitialized {
		c.reportProgress("Starting the existing %d-node cluster in %s", clusterLayout.NodeCount, c.directory)
	} else {
		c.reportProgress("Starting a new %d-node cluster in %s", clusterLayout.NodeCount, c.directory)
	}

	// No other goroutine can reach c.nodes or c.processes before Start returns.
	c.nodes = describeNodes(options, clusterLayout)
	c.processes = make([]*process, len(c.nodes))
	for index := range c.nodes {
		if err := c.startNodeLocked(index); err != nil {
			return err
		}
	}
	if err := c.waitUntil(ctx, "the nodes to listen", c.checkListening); err != nil {
		return err
	}
	if !clusterLayout.IsInitialized {
		if err := c.initialize(ctx, options.Init); err != nil {
			return err
		}
	}
	if err := c.waitUntil(ctx, "the cluster to accept commits", c.checkReady); err != nil {
		return err
	}
	// Only a leader proves a complete initialization. Until then, each start repeats it.
	if !clusterLayout.IsInitialized {
		clusterLayout.IsInitialized = true
		if err := writeJSONFile(layoutPath, clusterLayout); err != nil {
			return err
		}
	}
	if err := c.waitForRedundancy(ctx); err != nil {
		return err
	}
	return c.writeClusterFileLocked()
}

func describeNodes(options Options, clusterLayout layout) []NodeInfo {
	nodes := make([]NodeInfo, clusterLayout.NodeCount)
	for index := range nodes {
		node := &nodes[index]
		node.Endpoint = formatLoopbackAddress(clusterLayout.BasePort + index)
		node.AdvertiseAddress = node.Endpoint
		if options.GetAdvertiseAddress != nil {
			node.AdvertiseAddress = options.GetAdvertiseAddress(index, node.Endpoint)
		}
		node.DataDirectory = filepath.Join(options.Directory, getNodeName(index))
		node.LogFile = node.DataDirectory + ".log"
	}
	for index := range nodes {
		nodes[index].Command = buildCommand(options.Binary, nodes, index)
	}
	return nodes
}

func buildCommand(binary string, nodes []NodeInfo, index int) []string {
	node := nodes[index]
	// Distinct host names make placement treat the processes as separate failure domains.
	command := []string{binary, "server", "--data-dir", node.DataDirectory, "--listen", node.Endpoint, "--host", getNodeName(index)}
	if node.AdvertiseAddress != node.Endpoint {
		command = append(command, "--advertise", node.AdvertiseAddress)
	}
	var seeds []string
	for offset := 1; offset < len(nodes) && offset <= seedCount; offset++ {
		seeds = append(seeds, nodes[(index+offset)%len(nodes)].AdvertiseAddress)
	}
	if len(seeds) > 0 {
		command = append(command, "--join", strings.Join(seeds, ","))
	}
	// Each Go process sizes its scheduler and garbage collector for the whole machine by default, and
	// one node's collection then takes every core from the others. The shares overlap, because the leader
	// needs three times the CPU of a follower.
	if len(nodes) > 1 && os.Getenv("GOMAXPROCS") == "" {
		processorCount := runtime.GOMAXPROCS(0)
		limit := min(processorCount, max(minProcessorsPerNode, 7*processorCount/(4*len(nodes))))
		command = append(command, "--max-procs", strconv.Itoa(limit))
	}
	return command
}
