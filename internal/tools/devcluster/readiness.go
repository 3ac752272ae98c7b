package devcluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/palisade-docs/quire"
)

const (
	// startStepTimeout limits each wait of Start, which may include the replay of large logs.
	startStepTimeout = 5 * time.Minute
	// waitReportInterval separates progress lines about a step that has not finished.
	waitReportInterval = 10 * time.Second
	pollInterval       = 25 * time.Millisecond
	probeTimeout       = 2 * time.Second
	initTimeout        = 30 * time.Second
	// redundancyTimeout covers the inventory comparison that follows each start, but not a repair.
	redundancyTimeout = 10 * time.Second
)

// waitUntil calls check until it succeeds. It fails early if a node exits, or if the cluster
// rejects an argument, which no retry can change.
func (c *Cluster) waitUntil(ctx context.Context, goal string, check func(context.Context) error) error {
	deadline, nextReport := time.Now().Add(startStepTimeout), time.Now().Add(waitReportInterval)
	for {
		err := check(ctx)
		if err == nil || errors.Is(err, quire.ErrInvalidArgument) {
			return err
		}
		if exitErr := c.checkProcessesRunning(); exitErr != nil {
			return exitErr
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("waited %s for %s: %w; the logs are in %s", startStepTimeout, goal, err, c.directory)
		}
		if time.Now().After(nextReport) {
			c.reportProgress("Waiting for %s: %v", goal, err)
			nextReport = time.Now().Add(waitReportInterval)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for %s: %w (last attempt: %s)", goal, ctx.Err(), err.Error())
		case <-time.After(pollInterval):
		}
	}
}

func (c *Cluster) checkProcessesRunning() error {
	for index, p := range c.processes {
		if p.hasExited() {
			logFile := c.nodes[index].LogFile
			return fmt.Errorf("%s exited during the start (%v); %s ends with:\n%s", getNodeName(index), p.command.ProcessState, logFile, readLogTail(logFile))
		}
	}
	return nil
}

func (c *Cluster) checkListening(ctx context.Context) error {
	dialer := net.Dialer{Timeout: probeTimeout}
	for _, node := range c.nodes {
		connection, err := dialer.DialContext(ctx, "tcp", node.Endpoint)
		if err != nil {
			return err
		}
		connection.Close()
	}
	return nil
}

func (c *Cluster) initialize(ctx context.Context, options quire.InitOptions) error {
	if options.FaultTolerance == nil && len(c.nodes) > maxSmallClusterNodeCount {
		options.FaultTolerance = new(largeClusterFaultTolerance)
		c.reportProgress("Above %d nodes the fault tolerance must be stated: using f = %d, so any %[2]d nodes may be destroyed",
			maxSmallClusterNodeCount, largeClusterFaultTolerance)
	}
	options.CountFromOne = true
	config := quire.Config{Timeout: initTimeout}
	for _, node := range c.nodes {
		config.Endpoints = append(config.Endpoints, node.AdvertiseAddress)
	}
	return c.waitUntil(ctx, "cluster init", func(ctx context.Context) error {
		_, err := quire.InitCluster(ctx, config, options)
		if errors.Is(err, quire.ErrAlreadyExists) {
			return nil // An earlier attempt or an interrupted start has initialized it.
		}
		return err
	})
}

func (c *Cluster) connect(ctx context.Context) (*quire.Client, error) {
	return quire.Connect(ctx, quire.Config{Endpoints: c.GetEndpoints(), Timeout: probeTimeout, DisableDiscovery: true})
}

// checkReady succeeds when every node is up and the log accepts records. It sets the node ids.
func (c *Cluster) checkReady(ctx context.Context) error {
	client, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	status, err := client.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	idsByAddress := make(map[string]uint64)
	for _, member := range status.Nodes {
		if member.State != "down" {
			idsByAddress[member.Endpoint] = member.ID
		}
	}
	for index := range c.nodes {
		node := &c.nodes[index]
		if node.ID = idsByAddress[node.AdvertiseAddress]; node.ID == 0 {
			return fmt.Errorf("the leader has not heard from %s (%s)", getNodeName(index), node.AdvertiseAddress)
		}
	}
	listing, err := client.List(ctx, "", quire.Recursive(), quire.WithLimit(1))
	if err != nil {
		return err
	}
	// Resolving an unused id sends a record through the log, but takes no version and writes no key.
	_, err = client.ResolveOutcome(ctx, "dev-probe-"+rand.Text(), listing.Version)
	return err
}

// waitForRedundancy waits a short time for the cluster to report itself healthy. A cluster that
// does not is still usable, so its problems are only reported.
func (c *Cluster) waitForRedundancy(ctx context.Context) error {
	deadline := time.Now().Add(redundancyTimeout)
	return c.waitUntil(ctx, "full redundancy", func(ctx context.Context) error {
		client, err := c.connect(ctx)
		if err != nil {
			return err
		}
		defer client.Close()
		status, err := client.GetClusterStatus(ctx)
		if err != nil || status.Healthy {
			return err
		}
		problems := strings.Join(status.Problems, "; ")
		if time.Now().Before(deadline) {
			return errors.New(problems)
		}
		c.reportProgress("The cluster is not at full redundancy: %s", problems)
		return nil
	})
}
