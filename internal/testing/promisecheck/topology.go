//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/palisade-docs/quire"
)

// runMergeSchedule raises the size limits after mergeDelay, and logs each later change of the shard count.
func (c *cluster) runMergeSchedule(ctx context.Context) {
	if c.options.mergeDelay == 0 || !sleepFor(ctx, c.options.mergeDelay) {
		return
	}
	for factor := uint64(2); sleepFor(ctx, 6*time.Second); factor = min(2*factor, 1<<16) {
		settings := quire.InitOptions{MaxShardBytes: factor * c.options.maxShardBytes, MaxIndexPartitionObjects: factor * c.options.maxPartitionObjects}
		_, err := c.admin.ConfigureCluster(ctx, quire.ConfigureOptions{InitOptions: settings})
		c.recorder.addEvent("raise_size_limits", err)
		if status, err := c.getStatus(); err == nil {
			log.Printf("size limit factor %d: %d shards, %d index partitions", factor, status.ShardCount, status.IndexPartitionCount)
		}
	}
}

// injectTopologyFault reports whether name is one of the faults of this file.
func (f *injector) injectTopologyFault(name string) bool {
	operation, subject, _ := strings.Cut(name, "_")
	switch {
	case name == "during_resize":
		f.resizeUnderFaults()
	case operation == "during":
		f.changeMembershipUnderFaults(subject)
	case subject == "zone" || subject == "hosts":
		f.failDomain(operation, subject)
	case name == "lasting_random_cuts":
		members, description := f.selectNodes(len(f.getMembers()), pickElement(f.random, []string{"", "leader", "voters"})), name
		for _, target := range members[:f.options.faultTolerance] {
			for _, member := range members {
				if member != target && f.random.IntN(3) == 0 {
					f.network.blockLink(target, member)
					description += fmt.Sprintf(" %d-%d", target.index, member.index)
				}
			}
		}
		f.requireService(description)
		f.network.restoreLinks()
	default:
		return false
	}
	return true
}

func (n *network) blockLink(first, second *node) {
	n.isBlocked[first.index][second.index].Store(true)
	n.isBlocked[second.index][first.index].Store(true)
}

func (f *injector) partitionNodes(targets []*node) {
	for _, member := range f.getMembers() {
		for _, target := range targets {
			if !slices.Contains(targets, member) {
				f.network.blockLink(target, member)
			}
		}
	}
}

// failDomain destroys, kills, pauses or partitions one zone or f hosts, and requires service meanwhile.
func (f *injector) failDomain(operation, subject string) {
	// A healthy status can precede the spread over hosts, so this also waits for an unchanged map.
	var previousEpoch uint64
	f.recorder.addEvent("stable_map", retryUntilSuccess(30*time.Second, func() error {
		time.Sleep(time.Second)
		status, err := f.getStatus()
		if err == nil && (status.MapEpoch != previousEpoch || status.Repair.MoveCount > 0 || !status.Healthy) {
			previousEpoch, err = status.MapEpoch, fmt.Errorf("the map of epoch %d is not stable", status.MapEpoch)
		}
		return err
	}))
	hosts := f.random.Perm(f.options.hostCount)[:f.options.faultTolerance]
	targets := slices.DeleteFunc(f.getMembers(), func(member *node) bool {
		if subject == "zone" {
			return member.hostIndex%f.options.zoneCount != hosts[0]%f.options.zoneCount
		}
		return !slices.Contains(hosts, member.hostIndex)
	})
	switch operation {
	case "destroy", "kill":
		f.stopNodes(syscall.SIGKILL, targets...)
	case "pause":
		f.signalNodes(syscall.SIGSTOP, targets...)
	case "partition":
		f.partitionNodes(targets)
	}
	f.requireService(fmt.Sprintf("%s_%s of hosts %v", operation, subject, hosts))
	f.signalNodes(syscall.SIGCONT, targets...)
	f.network.restoreLinks()
	if operation == "destroy" {
		f.replaceDisks(targets, targets)
	}
}

// injectTransientFaults kills, pauses and partitions random members for duration, and then ends all faults.
func (f *injector) injectTransientFaults(duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		time.Sleep(f.drawDuration(0, 900))
		members := f.getMembers()
		targets := f.selectNodes(pickElement(f.random, []int{1, 1, 1, min(2, len(members)), len(members) / 2, len(members)}), pickElement(f.random, []string{"", "leader"}))
		operation := pickElement(f.random, []string{"kill", "pause", "partition", "links"})
		description := operation
		for _, target := range targets {
			description += fmt.Sprintf(" node%d", target.index)
		}
		log.Print("  ", description)
		switch downtime := f.drawDuration(100, pickElement(f.random, []int{1000, 3000, 7000})); operation {
		case "kill":
			f.restartNodes(syscall.SIGKILL, targets, downtime)
		case "pause":
			f.pauseNodes(targets, downtime)
		case "partition":
			f.partitionNodes(targets)
			time.Sleep(downtime)
		case "links":
			for range members {
				if first, second := pickElement(f.random, members), pickElement(f.random, members); first != second {
					f.network.blockLink(first, second)
				}
			}
			time.Sleep(downtime)
		}
		f.network.restoreLinks()
	}
}

// changeMembershipUnderFaults runs the change "join_drain", "join_remove", "replace" or "tolerance" during transient faults.
func (f *injector) changeMembershipUnderFaults(change string) {
	ctx := context.Background()
	var operator sync.WaitGroup
	runOperation := func(operation func() error) {
		operator.Go(func() {
			if err := retryUntilSuccess(recoveryTimeout, operation); err != nil {
				f.recorder.addViolation("no_recovery", "%s exceeded %v: %v", change, recoveryTimeout, err)
			}
		})
		f.injectTransientFaults(9 * time.Second)
		operator.Wait()
	}
	status, err := f.getStatus()
	if err != nil {
		return
	}
	target := f.selectNodes(1, pickElement(f.random, []string{"", "leader"}))[0]
	for target.index == 0 || change == "join_remove" && findNodeStatus(status, target).ID == status.Leader {
		// Node 0 stays, so that every client keeps one endpoint. The removal of an undrained leader is a known bug.
		target = f.selectNodes(1, "")[0]
	}
	id := findNodeStatus(status, target).ID
	log.Printf("during_%s node%d (id %d)", change, target.index, id)
	switch change {
	case "join_drain", "join_remove":
		added := f.addNode(target.role)
		added.hostIndex, target.mayBeRemoved = target.hostIndex, true
		target.process.isExitExpected.Store(true)
		f.startNodes(added)
		runOperation(func() error {
			status, err := f.getStatus()
			switch state := findNodeStatus(status, target).State; {
			case err != nil || state == "":
				return err
			case findNodeStatus(status, added).ID == 0:
				return fmt.Errorf("node%d has not joined", added.index)
			case change == "join_remove" || state == "drained":
				return f.admin.RemoveNode(ctx, id, quire.RemoveOptions{})
			default:
				return fmt.Errorf("node%d is %s, problems %q, drain error %w", target.index, state, status.Problems, f.admin.DrainNode(ctx, id))
			}
		})
		f.stopNodes(syscall.SIGKILL, target)
		f.workload.nodeClients[target.index].Store(nil)
		target.isRemoved = true
		target.removeDisks()
		f.workload.nodeClients[added.index].Store(f.connectClient(f.buildRestrictedConfig(added)))
	case "replace":
		targets := f.selectNodes(f.options.faultTolerance, pickElement(f.random, []string{"", "leader"}))
		f.stopNodes(syscall.SIGKILL, targets...)
		for _, target := range targets {
			log.Printf("  empty disk node%d", target.index)
			target.removeDisks()
		}
		f.startNodes(targets...)
		runOperation(func() error {
			current, err := f.getStatus()
			for _, target := range targets {
				if id := findNodeStatus(current, target).ID; err == nil && id == findNodeStatus(status, target).ID {
					return fmt.Errorf("node%d still has id %d", target.index, id)
				}
			}
			return err
		})
	case "tolerance":
		maxTolerance := min(4, (len(f.getMembers())-1)/2)
		tolerance := (f.options.faultTolerance + 1 + f.random.IntN(maxTolerance)) % (maxTolerance + 1)
		log.Printf("  fault tolerance %d to %d", f.options.faultTolerance, tolerance)
		f.options.faultTolerance = tolerance
		runOperation(func() error {
			_, err := f.admin.ConfigureCluster(ctx, quire.ConfigureOptions{InitOptions: quire.InitOptions{FaultTolerance: &tolerance}})
			return err
		})
	default:
		requireSuccess(fmt.Errorf("membership change %q is unknown", change))
	}
	if time.Sleep(heartbeatTimeout); f.options.faultTolerance > 0 && f.random.IntN(2) == 0 {
		f.destroyToleratedNodes()
	}
}

// resizeUnderFaults joins and drains several nodes at once during transient faults. The fault tolerance follows
// the node count, which stays between 1 and 7.
func (f *injector) resizeUnderFaults() {
	ctx, members := context.Background(), f.selectNodes(len(f.getMembers()), "")
	_, err := f.admin.ConfigureCluster(ctx, quire.ConfigureOptions{UseDefaultFaultTolerance: true})
	if f.recorder.addEvent("configure", err); err != nil || len(f.nodes)+3 > maxNodeCount {
		return
	}
	// Node 0 stays, so that every client keeps one endpoint.
	targets := slices.DeleteFunc(members, func(member *node) bool { return member.index == 0 })
	targets = targets[:f.random.IntN(len(targets)+1)]
	var addedNodes []*node
	for range min(f.random.IntN(4), 7-len(members)) {
		addedNodes = append(addedNodes, f.addNode(""))
	}
	log.Printf("during_resize: %d members, %d join, %d leave", len(members), len(addedNodes), len(targets))
	f.startNodes(addedNodes...)
	var operators sync.WaitGroup
	for _, target := range targets {
		target.mayBeRemoved = true
		target.process.isExitExpected.Store(true)
		operators.Go(func() {
			if err := retryUntilSuccess(recoveryTimeout, func() error {
				status, err := f.getStatus()
				switch member := findNodeStatus(status, target); {
				case err != nil || member.ID == 0:
					return err
				case member.State == "drained":
					return f.admin.RemoveNode(ctx, member.ID, quire.RemoveOptions{})
				default:
					return fmt.Errorf("state %s, problems %q, drain error %w", member.State, status.Problems, f.admin.DrainNode(ctx, member.ID))
				}
			}); err != nil {
				f.recorder.addViolation("no_recovery", "the removal of node%d exceeded %v: %v", target.index, recoveryTimeout, err)
			}
		})
	}
	f.injectTransientFaults(8 * time.Second)
	operators.Wait()
	for _, target := range targets {
		f.stopNodes(syscall.SIGKILL, target)
		f.workload.nodeClients[target.index].Store(nil)
		target.isRemoved = true
		target.removeDisks()
	}
	for _, added := range addedNodes {
		f.workload.nodeClients[added.index].Store(f.connectClient(f.buildRestrictedConfig(added)))
	}
	f.options.faultTolerance = (len(f.getMembers()) - 1) / 2
}
