//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

const (
	pollInterval  = 100 * time.Millisecond
	settleTimeout = 5 * time.Minute
	maxSeedCount  = 9
	zoneCount     = 3
)

// cluster is a set of node processes with TLS, each on its own host.
type cluster struct {
	servers []*server
	// keys holds the initial key and its successor. The client trusts both.
	keys    auth.ClusterKeys
	keyPath string
	config  quire.Config
	client  *quire.Client
	// hadSlowNode is true if a trial may have made a node slow since the last restart of all nodes.
	hadSlowNode bool
}

// waitUntilNoError repeats check for at most timeout, and returns its last error.
func waitUntilNoError(ctx context.Context, timeout time.Duration, check func() error) error {
	for deadline := time.Now().Add(timeout); ; {
		if err := check(); err == nil || time.Now().After(deadline) || !lifetime.Sleep(ctx, pollInterval) {
			return err
		}
	}
}

// startNodes starts one node for each of roles, of which the empty one is any. Call stopNodes also after a failure.
func (c *cluster) startNodes(ctx context.Context, s *settings, roles []string) error {
	directory := s.directory
	firstKey, firstErr := auth.GenerateClusterKey()
	nextKey, nextErr := auth.GenerateClusterKey()
	if err := errors.Join(firstErr, nextErr); err != nil {
		return err
	}
	c.keys, c.keyPath = auth.ClusterKeys{firstKey, nextKey}, filepath.Join(directory, "cluster.key")
	if err := c.writeKeyFile(firstKey); err != nil {
		return err
	}
	var config quire.Config
	config.CACertificate, config.Token = c.keys.GetRootCredentials()
	for index := range roles {
		config.Endpoints = append(config.Endpoints, getHostAddress(index)+":7400")
	}
	for index, role := range roles {
		name, endpoint := fmt.Sprint("node-", index+1), config.Endpoints[index]
		namespace, namespaceErr := createHost(index)
		logFile, logErr := os.Create(filepath.Join(directory, name+".log"))
		if err := errors.Join(namespaceErr, logErr); err != nil {
			return err
		}
		added := &server{index: index, endpoint: endpoint, namespace: namespace, logFile: logFile, binary: s.binary, arguments: []string{
			"server", "--data-dir", filepath.Join(directory, name), "--listen", endpoint, "--host", name, "--zone", fmt.Sprint("zone-", index%zoneCount), "--role", role,
			"--join", strings.Join(config.Endpoints[:min(len(roles), maxSeedCount)], ","), "--cluster-key", c.keyPath,
		}}
		processorCount, err := added.assignCores(len(roles))
		if err != nil {
			return err
		}
		if role == "voter" && s.voterProcessorCount > 0 {
			processorCount = s.voterProcessorCount
		}
		added.arguments = append(added.arguments, "--max-procs", fmt.Sprint(processorCount))
		if err := added.startProcess(); err != nil {
			return err
		}
		c.servers = append(c.servers, added)
	}
	err := waitUntilNoError(ctx, time.Minute, func() error {
		_, err := quire.InitCluster(ctx, config, quire.InitOptions{FaultTolerance: new(min(2, (len(roles)-1)/2)), RepairDelay: s.repairDelay, MaxShardBytes: s.maxShardBytes})
		return err
	})
	if c.config = config; err == nil {
		c.client, err = quire.Connect(ctx, config)
	}
	return err
}

func (c *cluster) writeKeyFile(keys ...*auth.ClusterKey) error {
	var content []byte
	for _, key := range keys {
		content = append(content, key.Marshal()...)
	}
	return errors.Join(os.WriteFile(c.keyPath+".tmp", content, 0o600), os.Rename(c.keyPath+".tmp", c.keyPath))
}

func (c *cluster) stopNodes() {
	if c.client != nil {
		_ = c.client.Close()
	}
	_ = killServers(c.servers) // An interrupted scenario leaves some down.
}

func (c *cluster) restartNodes() error {
	return errors.Join(killServers(c.servers), startServers(c.servers))
}

// waitUntilHealthy returns the first status that is healthy, and has every node up.
func (c *cluster) waitUntilHealthy(ctx context.Context) (status *quire.ClusterStatus, err error) {
	err = waitUntilNoError(ctx, settleTimeout, func() (err error) {
		if status, err = c.client.GetClusterStatus(ctx); err != nil {
			return err
		}
		if !status.Healthy || len(status.Nodes) < len(c.servers) || slices.ContainsFunc(status.Nodes, func(node quire.NodeStatus) bool { return node.State != "up" }) {
			return fmt.Errorf("the cluster has %d of %d nodes and problems %q, expected all up and no problem", len(status.Nodes), len(c.servers), status.Problems)
		}
		return nil
	})
	return status, err
}

// measureWait returns the seconds until the status of target satisfies isExpected, or nil after timeout.
func (c *cluster) measureWait(ctx context.Context, target *server, timeout time.Duration, isExpected func(quire.NodeStatus) bool) *float64 {
	startTime := time.Now()
	for time.Since(startTime) < timeout && lifetime.Sleep(ctx, pollInterval) {
		status, err := c.client.GetClusterStatus(ctx)
		if err == nil && slices.ContainsFunc(status.Nodes, func(node quire.NodeStatus) bool { return node.Endpoint == target.endpoint && isExpected(node) }) {
			return new(time.Since(startTime).Seconds())
		}
	}
	return nil
}

// listServers returns the leader, the followers, or the nodes without a vote that have role.
func (c *cluster) listServers(status *quire.ClusterStatus, role string) (servers []*server) {
	for _, node := range status.Nodes {
		roles := node.Roles
		switch {
		case node.ID == status.Leader:
			roles = []string{"leader"}
		case slices.Contains(roles, "voter"):
			roles = []string{"follower"}
		case node.ShardCount > 0 && node.IndexPartitionCount > 0:
			roles = append(roles, "storage")
		}
		if slices.Contains(roles, role) {
			servers = append(servers, c.servers[slices.IndexFunc(c.servers, func(candidate *server) bool { return candidate.endpoint == node.Endpoint })])
		}
	}
	return servers
}

// waitUntilReady polls /readyz. The status alone may still describe the previous process of node.
func (c *cluster) waitUntilReady(ctx context.Context, node *server) error {
	certificates, _ := c.keys.GetRootCredentials()
	tlsConfig, tlsErr := auth.NewClientTLS(certificates)
	request, requestErr := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+node.endpoint+"/readyz", nil)
	if err := errors.Join(tlsErr, requestErr); err != nil {
		return err
	}
	client := http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}, Timeout: faultDuration}
	return waitUntilNoError(ctx, settleTimeout, func() error {
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("%s has status %d, expected 200", request.URL, response.StatusCode)
		}
		return nil
	})
}
