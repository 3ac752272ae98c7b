//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/palisade-docs/quire"
)

// injectExtendedFault reports whether name is one of the faults of this file.
func (f *injector) injectExtendedFault(name string, targets []*node) bool {
	ctx := context.Background()
	if inner, isIdle := strings.CutPrefix(name, "idle_"); isIdle {
		if !f.workload.isWritingPaused.Swap(true) {
			time.Sleep(pickElement(f.random, []time.Duration{0, 2 * time.Second, f.options.journalRetention + 3*time.Second}))
		}
		f.injectFault(inner)
		if err := f.waitUntilHealthy(recoveryTimeout); err != nil {
			f.recorder.addViolation("no_recovery", "not healthy %v after %s: %v", recoveryTimeout, name, err)
		}
		f.workload.createWorker().auditFinalState()
		f.workload.isWritingPaused.Store(f.random.IntN(2) == 0)
		return true
	}
	switch name {
	case "outage_beyond_tolerance", "pause_beyond_tolerance", "rotating_outage":
		for range map[bool]int{false: 1, true: 3}[name == "rotating_outage"] {
			members := f.selectNodes(len(f.getMembers()), "voters")
			targets = members[max(len(members)/2+1, 2*f.options.faultTolerance+1):]
			if downtime := f.drawDuration(6000, 26_000); name == "pause_beyond_tolerance" {
				f.pauseNodes(targets, downtime)
			} else if name == "rotating_outage" {
				f.restartNodes(syscall.SIGKILL, targets, f.drawDuration(5000, 9000))
				time.Sleep(f.drawDuration(0, 1500))
			} else {
				f.restartNodes(syscall.SIGKILL, targets, downtime)
			}
		}
	case "lasting_leader_cut":
		members := f.selectNodes(len(f.getMembers()), "voters")
		for _, member := range members[2*f.options.faultTolerance+1:] {
			f.network.isBlocked[members[0].index][member.index].Store(true)
			f.network.isBlocked[member.index][members[0].index].Store(true)
		}
		f.requireService(name)
		f.network.restoreLinks()
	case "shrink_grow":
		f.shrinkAndGrow()
	case "rolling_restart":
		f.workload.strictLabel.Store(&name)
		for _, member := range f.getMembers() {
			f.restartNodes(syscall.SIGTERM, []*node{member}, f.drawDuration(0, 1500))
			if code := member.lastExitCode; code != 0 {
				f.recorder.addViolation("sigterm_exit", "node%d exited with code %d", member.index, code)
			}
			f.recorder.addEvent("rolling_health", f.waitUntilHealthy(recoveryTimeout))
		}
		f.workload.strictLabel.Store(nil)
	case "lasting_kill":
		f.stopNodes(syscall.SIGKILL, targets...)
		f.requireService(name)
	case "lasting_pause":
		f.signalNodes(syscall.SIGSTOP, targets...)
		f.requireService(name)
		f.signalNodes(syscall.SIGCONT, targets...)
	case "lasting_partial_cut":
		description := name
		for _, member := range f.getMembers() {
			if target := targets[0]; member != target && f.random.IntN(2) == 0 {
				f.network.isBlocked[target.index][member.index].Store(true)
				f.network.isBlocked[member.index][target.index].Store(true)
				description += fmt.Sprintf(" %d-%d", target.index, member.index)
			}
		}
		f.requireService(description)
		f.network.restoreLinks()
	case "lasting_refuse_inbound", "lasting_refuse_outbound":
		for _, member := range f.getMembers() {
			if target := targets[0]; member != target && name == "lasting_refuse_inbound" {
				f.network.isRefused[member.index][target.index].Store(true)
			} else if member != target {
				f.network.isRefused[target.index][member.index].Store(true)
			}
		}
		f.network.closeRefusedConnections()
		f.requireService(fmt.Sprintf("%s node%d", name, targets[0].index))
		f.network.restoreLinks()
	case "client_cut":
		for range 4 {
			for _, member := range f.getMembers() {
				f.network.isBlocked[member.index][clientIndex].Store(f.random.IntN(3) == 0)
				f.network.isBlocked[clientIndex][member.index].Store(f.random.IntN(4) == 0)
			}
			time.Sleep(f.drawDuration(300, 2500))
		}
		f.network.restoreLinks()
	case "pause_all":
		f.pauseNodes(f.getMembers(), f.drawDuration(3000, 8000))
	case "drain_cancel":
		status, _ := f.getStatus()
		id := findNodeStatus(status, targets[0]).ID
		for range 3 {
			f.recorder.addEvent("drain", f.admin.DrainNode(ctx, id))
			time.Sleep(f.drawDuration(0, 2000))
			f.recorder.addEvent("cancel_drain", retryUntilSuccess(time.Minute, func() error { return f.admin.CancelDrain(ctx, id) }))
			time.Sleep(f.drawDuration(0, 1000))
		}
		f.destroyToleratedNodes()
	case "change_tolerance":
		tolerance := 1 + f.options.faultTolerance%((len(f.getMembers())-1)/2)
		_, err := f.admin.ConfigureCluster(ctx, quire.ConfigureOptions{InitOptions: quire.InitOptions{FaultTolerance: &tolerance}})
		if f.recorder.addEvent("configure", err); err == nil {
			isRaised := tolerance > f.options.faultTolerance
			f.options.faultTolerance = tolerance
			if time.Sleep(f.drawDuration(0, 2000)); isRaised {
				f.destroyToleratedNodes()
			} else {
				time.Sleep(3 * time.Second)
			}
		}
	case "destroy_tolerated":
		for range 3 {
			f.destroyToleratedNodes()
		}
	default:
		return f.injectTopologyFault(name) || f.injectRecoveryFault(name) || f.injectKnownFault(name)
	}
	return true
}

// destroyToleratedNodes empties the disks of as many nodes as the first positive tolerated_failures states.
func (f *injector) destroyToleratedNodes() {
	for deadline := time.Now().Add(recoveryTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if status, err := f.getStatus(); err == nil && status.ToleratedFailures > 0 {
			targets := f.selectNodes(status.ToleratedFailures, "")
			for _, target := range targets {
				log.Printf("destroying node%d at tolerated_failures %d, problems %q", target.index, status.ToleratedFailures, status.Problems)
			}
			f.replaceDisks(targets, targets)
			return
		}
	}
}

// requireService requires that calls of clients with discovery succeed from 8 s to 22 s after a fault began.
func (f *injector) requireService(description string) {
	status, _ := f.getStatus()
	if status != nil {
		index := slices.IndexFunc(f.nodes, func(member *node) bool { return findNodeStatus(status, member).ID == status.Leader })
		description += fmt.Sprintf(" (leader node%d)", index)
	}
	log.Print(description)
	time.Sleep(8 * time.Second)
	f.workload.strictLabel.Store(&description)
	time.Sleep(14 * time.Second)
	f.workload.strictLabel.Store(nil)
	if status, err := f.getStatus(); err == nil {
		log.Printf("status during the fault: leader id %d, healthy %t, problems %q", status.Leader, status.Healthy, status.Problems)
	}
}

// shrinkAndGrow removes running members without a drain or force until one or two are left, and then adds as many.
func (f *injector) shrinkAndGrow() {
	ctx, memberCount := context.Background(), len(f.getMembers())
	_, err := f.admin.ConfigureCluster(ctx, quire.ConfigureOptions{UseDefaultFaultTolerance: true})
	f.recorder.addEvent("configure", err)
	for remainingCount := 1 + f.random.IntN(2); len(f.getMembers()) > remainingCount && len(f.nodes)+memberCount < maxNodeCount; {
		target := f.selectNodes(1, pickElement(f.random, []string{"", "leader"}))[0]
		if target.index == 0 {
			// Node 0 stays, so that every client keeps one endpoint.
			continue
		}
		target.process.isExitExpected.Store(true)
		if err := retryUntilSuccess(recoveryTimeout, func() error {
			status, err := f.getStatus()
			if id := findNodeStatus(status, target).ID; id != 0 {
				return f.admin.RemoveNode(ctx, id, quire.RemoveOptions{})
			}
			return err
		}); err != nil {
			f.recorder.addViolation("no_recovery", "removal of node%d: %v", target.index, err)
			return
		}
		log.Printf("removed node%d", target.index)
		f.stopNodes(syscall.SIGKILL, target)
		f.workload.nodeClients[target.index].Store(nil)
		target.isRemoved = true
		f.replacementCount++
		target.removeDisks()
	}
	for len(f.getMembers()) < memberCount {
		added := f.addNode("")
		f.startNodes(added)
		f.workload.nodeClients[added.index].Store(f.connectClient(f.buildRestrictedConfig(added)))
	}
	f.destroyToleratedNodes()
}
