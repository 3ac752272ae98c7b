//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/palisade-docs/quire"
)

// process is a child process that this program started.
type process struct {
	command        *exec.Cmd
	exited         chan struct{}
	isExitExpected atomic.Bool
}

type node struct {
	index                                       int
	role, listenAddress, address, dataDirectory string
	process                                     *process
	hostIndex                                   int
	// mayBeRemoved means that a removal was requested, so the process may exit by itself.
	mayBeRemoved bool
	isRemoved    bool
	lastExitCode int
	// imageTime is when the disk image of the current identity was copied, or zero.
	imageTime time.Time
	// imageReplacementCount is cluster.replacementCount at imageTime.
	imageReplacementCount int
}

type cluster struct {
	options  *options
	recorder *recorder
	network  network
	nodes    []*node
	config   quire.Config
	admin    *quire.Client
	// replacementCount counts the retired node ids.
	replacementCount int
	// keyArguments holds the --cluster-key flag of a TLS cluster.
	keyArguments []string
	// currentFault names the last fault that began.
	currentFault string
	// emptiedVoterCount counts the nodes with --role voter whose disks that fault has emptied. It is 0 until the fault restarts other nodes too.
	emptiedVoterCount int
	// absentNodes are those that the last recover_* fault made unreachable.
	absentNodes []*node
}

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func startCluster(o *options, history *recorder) *cluster {
	c := &cluster{options: o, recorder: history, config: quire.Config{PinDelay: min(20*time.Second, o.readWindow/6)}}
	if o.hasTLS {
		keyPath := filepath.Join(o.outputDirectory, "cluster.key")
		requireSuccess(exec.Command(filepath.Join(o.binaryDirectory, "quire"), "cluster", "keygen", keyPath).Run())
		certificate, err := os.ReadFile(filepath.Join(o.outputDirectory, "cluster.crt"))
		requireSuccess(err)
		token, err := os.ReadFile(filepath.Join(o.outputDirectory, "cluster.token"))
		requireSuccess(err)
		c.config.CACertificate, c.config.Token, c.keyArguments = certificate, strings.TrimSpace(string(token)), []string{"--cluster-key", keyPath}
		c.createNextKey()
	}
	for index := range o.nodeCount {
		role := ""
		switch {
		case !o.hasRoles:
		case index < 2*o.faultTolerance+1:
			role = "voter"
		case index < 2*o.faultTolerance+4:
			role = "gateway"
		default:
			role = "storage"
		}
		c.config.Endpoints = append(c.config.Endpoints, c.addNode(role).address)
	}
	c.startNodes(c.nodes...)
	settings := quire.InitOptions{
		FaultTolerance: &o.faultTolerance, ConflictWindow: o.conflictWindow, ReadWindow: o.readWindow, JournalRetention: o.journalRetention,
		UploadLease: o.uploadLease, RepairDelay: o.repairDelay, MaxShardBytes: o.maxShardBytes, MaxIndexPartitionObjects: o.maxPartitionObjects,
	}
	requireSuccess(retryUntilSuccess(30*time.Second, func() error {
		_, err := quire.InitCluster(context.Background(), c.config, settings)
		return err
	}))
	c.admin = c.connectClient(c.config)
	requireSuccess(c.waitUntilHealthy(time.Minute))
	if o.codingDelay > 0 {
		_, err := c.admin.ConfigureCluster(context.Background(), quire.ConfigureOptions{CodingDelay: &o.codingDelay})
		requireSuccess(err)
	}
	return c
}

func retryUntilSuccess(timeout time.Duration, operation func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(200 * time.Millisecond) {
		if err := operation(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (c *cluster) connectClient(config quire.Config) (client *quire.Client) {
	requireSuccess(retryUntilSuccess(time.Minute, func() (err error) {
		client, err = quire.Connect(context.Background(), config)
		return err
	}))
	return client
}

// buildRestrictedConfig returns the configuration of a client that uses only target.
func (c *cluster) buildRestrictedConfig(target *node) quire.Config {
	config := c.config
	config.Endpoints, config.DisableDiscovery, config.Timeout = []string{target.address}, true, 3*time.Second
	return config
}

func (c *cluster) addNode(role string) *node {
	index := len(c.nodes)
	added := &node{
		index: index, hostIndex: index % c.options.hostCount, role: role, listenAddress: formatAddress(c.options.basePort + index), address: formatAddress(c.options.basePort + maxNodeCount + index),
		dataDirectory: filepath.Join(c.options.outputDirectory, fmt.Sprintf("node%d", index)),
	}
	requireSuccess(c.network.startProxy(index, added.address, added.listenAddress))
	c.nodes = append(c.nodes, added)
	return added
}

func (c *cluster) startProcess(binary, logPath string, arguments ...string) *process {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	requireSuccess(err)
	defer logFile.Close()
	command := exec.Command(filepath.Join(c.options.binaryDirectory, binary), append(arguments, c.keyArguments...)...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Env = []string{"GOMAXPROCS=2", "GOGC=200"}
	requireSuccess(command.Start())
	started := &process{command: command, exited: make(chan struct{})}
	go func() {
		defer close(started.exited)
		if err := command.Wait(); !started.isExitExpected.Load() {
			c.recorder.addViolation("process_exit", "the process of %s exited by itself: %v", filepath.Base(logPath), err)
		}
	}()
	return started
}

func (p *process) sendSignal(signal syscall.Signal) {
	if signal == syscall.SIGKILL || signal == syscall.SIGTERM {
		p.isExitExpected.Store(true)
	}
	_ = p.command.Process.Signal(signal)
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (c *cluster) startNodes(targets ...*node) { c.startNodesWithSeeds(c.getMembers(), targets) }

// startNodesWithSeeds starts targets with the addresses of seeds in --join.
func (c *cluster) startNodesWithSeeds(seeds, targets []*node) {
	var addresses []string
	for _, seed := range seeds {
		addresses = append(addresses, seed.address)
	}
	for _, target := range targets {
		arguments := []string{
			"server", "--data-dir", target.dataDirectory, "--listen", target.listenAddress, "--advertise", target.address,
			"--join", strings.Join(addresses, ","), "--host", fmt.Sprintf("host%d", target.hostIndex), "--memory-mib", "2048",
		}
		if c.options.zoneCount > 0 {
			arguments = append(arguments, "--zone", fmt.Sprintf("zone%d", target.hostIndex%c.options.zoneCount))
		}
		if target.role != "" {
			arguments = append(arguments, "--role", target.role)
		}
		target.process = c.startProcess("quire", target.dataDirectory+".log", arguments...)
		if target.mayBeRemoved {
			target.process.isExitExpected.Store(true)
		}
		c.network.processIDs[target.index].Store(int64(target.process.command.Process.Pid))
	}
}

func (c *cluster) signalNodes(signal syscall.Signal, targets ...*node) {
	for _, target := range targets {
		target.process.sendSignal(signal)
	}
}

func (c *cluster) stopNodes(signal syscall.Signal, targets ...*node) {
	c.signalNodes(signal, targets...)
	for _, target := range targets {
		<-target.process.exited
		target.lastExitCode = target.process.command.ProcessState.ExitCode()
		c.network.processIDs[target.index].Store(0)
	}
}

func (c *cluster) getMembers() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(member *node) bool { return member.isRemoved })
}

func (c *cluster) getStatus() (*quire.ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	return c.admin.GetClusterStatus(ctx)
}

func findNodeStatus(status *quire.ClusterStatus, target *node) quire.NodeStatus {
	if status != nil {
		for _, member := range status.Nodes {
			if member.Endpoint == target.address {
				return member
			}
		}
	}
	return quire.NodeStatus{}
}

func (c *cluster) waitUntilHealthy(timeout time.Duration) error {
	leaderlessSince := time.Now()
	return retryUntilSuccess(timeout, func() error {
		status, err := c.getStatus()
		if c.resumeIfLeaderless(&leaderlessSince, err); err != nil {
			return err
		}
		if !status.Healthy || status.ToleratedFailures < c.options.faultTolerance {
			return fmt.Errorf("tolerated_failures is %d, problems %q", status.ToleratedFailures, status.Problems)
		}
		for _, member := range c.getMembers() {
			if state := findNodeStatus(status, member).State; state != "up" {
				return fmt.Errorf("node%d has state %q, expected \"up\"", member.index, state)
			}
		}
		return nil
	})
}

// requireCodedBytes keeps a run with -coding-delay from passing on replicas alone.
func (c *cluster) requireCodedBytes() {
	if err := retryUntilSuccess(recoveryTimeout, func() error {
		status, err := c.getStatus()
		if err != nil {
			return err
		} else if status.Coding.CodedBytes == 0 {
			return fmt.Errorf("the coding status is %+v", status.Coding)
		}
		log.Printf("coding %+v", status.Coding)
		return nil
	}); err != nil {
		c.recorder.addViolation("rule_skipped", "no chunk is erasure-coded: %v", err)
	}
}
