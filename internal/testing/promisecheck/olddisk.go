//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/palisade-docs/quire"
)

const registerKey = "acme/register"

func (c *cluster) putRegister(text string) (result quire.Result) {
	requireSuccess(retryUntilSuccess(30*time.Second, func() (err error) {
		result, err = c.admin.Put(context.Background(), registerKey, []byte(text))
		return err
	}))
	return result
}

// growCluster joins nodes until the cluster is healthy with faultTolerance. It restarts a sole voter with
// the added nodes in --join, as docs/operations.md, "Adding nodes", requires.
func (c *cluster) growCluster(faultTolerance int) {
	hasSoleVoter := len(c.nodes) == 1
	for len(c.nodes) < 2*faultTolerance+1 {
		c.startNodes(c.addNode(""))
	}
	if hasSoleVoter {
		requireSuccess(retryUntilSuccess(recoveryTimeout, func() error {
			status, err := c.getStatus()
			if err == nil && len(status.Nodes) < 2 {
				return fmt.Errorf("the cluster has %d members, expected at least 2", len(status.Nodes))
			}
			return err
		}))
		c.stopNodes(syscall.SIGTERM, c.nodes[0])
		c.startNodes(c.nodes[0])
	}
	requireSuccess(c.waitUntilHealthy(recoveryTimeout))
	_, err := c.admin.ConfigureCluster(context.Background(), quire.ConfigureOptions{UseDefaultFaultTolerance: true})
	requireSuccess(err)
	c.options.faultTolerance = faultTolerance
	requireSuccess(c.waitUntilHealthy(recoveryTimeout))
}

// runReplacedPeersScenario restarts one of three voters on an image whose two peers were both replaced since,
// at the same address or, if isDrained, at another one.
func runReplacedPeersScenario(c *cluster, isDrained bool) {
	faults := &injector{cluster: c, workload: &workload{}}
	c.putRegister("old")
	c.copyDiskImage(c.nodes[0])
	for index := 1; index <= 2; index++ {
		if isDrained {
			faults.replaceMember(c.nodes[index], func() {})
		} else {
			faults.replaceDisks(c.nodes[index:index+1], c.nodes[index:index+1])
		}
		requireSuccess(c.waitUntilHealthy(recoveryTimeout))
	}
	c.restoreDiskImages(c.nodes[:1], c.nodes[:1])
	startTime := time.Now()
	if err := c.waitUntilHealthy(c.options.duration); err != nil {
		plan, _ := c.admin.PlanRecovery(context.Background())
		c.recorder.addViolation("no_recovery", "not healthy after %v: %v; recovery plan %+v", c.options.duration, err, plan)
	}
	log.Printf("waited %.1fs for a healthy status", time.Since(startTime).Seconds())
}

type imageRestoreOptions struct {
	// isPartitioned blocks the links between the restarted and the added nodes for up to 10 s.
	isPartitioned bool
	// hasOriginalSeeds restarts the images with the --join value from before the growth, as a restored machine snapshot does.
	hasOriginalSeeds bool
}

// runImageBeforeGrowthScenario raises the fault tolerance f by one, and then restarts f nodes on images
// from before the growth. It starts with one node, or with three, of which it then replaces the third.
func runImageBeforeGrowthScenario(c *cluster, restore imageRestoreOptions) {
	ctx, faultTolerance := context.Background(), c.options.faultTolerance+1
	targets, originalCount := c.nodes[:faultTolerance], len(c.nodes)
	c.putRegister("old")
	for _, target := range targets {
		c.copyDiskImage(target)
	}
	if c.growCluster(faultTolerance); faultTolerance > 1 {
		(&injector{cluster: c}).replaceDisks(c.nodes[2:3], c.nodes[2:3])
	}
	acknowledged := c.putRegister("acknowledged")
	time.Sleep(5 * time.Second)
	requireSuccess(c.waitUntilHealthy(recoveryTimeout))
	log.Printf("%d nodes are healthy with f=%d; version %d is acknowledged", len(c.nodes), faultTolerance, acknowledged.Version)
	restored, other := c.connectClient(c.buildRestrictedConfig(targets[0])), c.connectClient(c.buildRestrictedConfig(c.nodes[len(c.nodes)-1]))

	c.stopNodes(syscall.SIGKILL, targets...)
	for _, target := range targets {
		requireSuccess(errors.Join(os.RemoveAll(target.dataDirectory), os.Rename(target.dataDirectory+".image", target.dataDirectory)))
		for _, member := range c.nodes[originalCount:] {
			c.network.isBlocked[target.index][member.index].Store(restore.isPartitioned)
			c.network.isBlocked[member.index][target.index].Store(restore.isPartitioned)
		}
	}
	time.Sleep(3 * time.Second)
	seeds := c.getMembers()
	if restore.hasOriginalSeeds {
		seeds = c.nodes[:originalCount]
	}
	c.startNodesWithSeeds(seeds, targets)
	describeRegister := func(client *quire.Client) string {
		object, err := client.Get(ctx, registerKey)
		if err != nil {
			return fmt.Sprintf("%.150s", err)
		}
		return fmt.Sprintf("%q at version %d", object.Body, object.Version)
	}
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); {
		object, err := restored.Get(ctx, registerKey)
		if err != nil {
			continue
		}
		if object.Version < acknowledged.Version {
			c.recorder.addViolation("fresh_snapshot", "node0 returned %q at version %d, expected version %d", object.Body, object.Version, acknowledged.Version)
			if result, err := restored.Put(ctx, registerKey, []byte("diverged")); err == nil && result.Version <= acknowledged.Version {
				c.recorder.addViolation("unique_version", "node0 acknowledged a second commit with version %d", result.Version)
			}
		}
		break
	}
	c.network.restoreLinks()
	time.Sleep(c.options.duration)
	for name, client := range map[string]*quire.Client{"node0": restored, "the last node": other} {
		log.Printf("%v later %s returns %s", c.options.duration, name, describeRegister(client))
		if status, err := client.GetClusterStatus(ctx); err == nil {
			log.Printf("%s reports leader %d, %d nodes, healthy=%t", name, status.Leader, len(status.Nodes), status.Healthy)
			if !status.Healthy {
				c.recorder.addViolation("no_recovery", "%s reports %q", name, status.Problems)
			}
		}
	}
}

// runRepairFromStaleHoldersScenario needs -roles with three storage nodes. The first misses a commit,
// the second restarts on an old or empty disk, and the third is down beyond the repair delay with an
// intact disk. The commit must be readable once the third has returned.
func runRepairFromStaleHoldersScenario(c *cluster, isDiskEmpty bool) {
	storage := c.nodes[len(c.nodes)-3:]
	lagging, restored, intact := storage[0], storage[1], storage[2]
	c.putRegister("old")
	c.copyDiskImage(restored)
	c.stopNodes(syscall.SIGKILL, lagging)
	expectedText := strings.Repeat("acknowledged ", 200)
	log.Printf("version %d is acknowledged", c.putRegister(expectedText).Version)
	time.Sleep(2 * time.Second)

	c.stopNodes(syscall.SIGKILL, restored, intact)
	requireSuccess(os.RemoveAll(restored.dataDirectory))
	if !isDiskEmpty {
		requireSuccess(os.Rename(restored.dataDirectory+".image", restored.dataDirectory))
	}
	// With one spare node, rebalancing returns the group to the intact node before it deletes its copy.
	c.startNodes(lagging, restored, c.addNode("storage"), c.addNode("storage"), c.addNode("storage"))
	logStatus := func(phase string) {
		status, err := c.getStatus()
		requireSuccess(err)
		log.Printf("%s: healthy=%t, tolerated_failures=%d, problems %q", phase, status.Healthy, status.ToleratedFailures, status.Problems)
	}
	time.Sleep(c.options.repairDelay + 15*time.Second)
	logStatus("before the intact node returns")
	c.startNodes(intact)
	time.Sleep(c.options.duration)
	logStatus("with all nodes running")
	if object, err := c.admin.Get(context.Background(), registerKey); err != nil || string(object.Body) != expectedText {
		c.recorder.addViolation("unreadable", "%v after all nodes have returned: %v", c.options.duration, err)
	}
}
