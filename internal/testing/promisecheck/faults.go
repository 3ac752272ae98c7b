//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/palisade-docs/quire"
)

const (
	allFaults = "kill,kill_leader,terminate,crash_loop,kill_majority,kill_all,pause,pause_7s,pause_35s,empty_disk,old_disk," +
		"partition,partition_leader,partition_voters,one_way,random_links,slow_links,reset_connections,outage,join_drain,drop_indexes," +
		"kill_all_empty_disk,kill_all_old_disk,empty_disk_kill_all,join_drain_kill,overlapping_crashes,overlapping_crashes_empty_disk"
	recoveryTimeout = 90 * time.Second
	// heartbeatTimeout exceeds the 2 s after its last heartbeat for which the status counts a node as up.
	heartbeatTimeout = 2500 * time.Millisecond
	// quorumGracePeriod is the documented 2 s, plus a margin, in which a minority with a quorum of voters may commit.
	quorumGracePeriod = 2300 * time.Millisecond
)

type injector struct {
	*cluster
	workload *workload
	random   *rand.Rand
	// lostVoterRecovery runs recoverFromLostVoters concurrently, so that its duration counts toward recoveryTimeout.
	lostVoterRecovery sync.WaitGroup
	isKeyRotated      bool
	previousKeyTokens []string
}

// runFaults injects the configured faults in shuffled rounds until ctx ends.
func (f *injector) runFaults(ctx context.Context) {
	names := strings.Split(f.options.faults, ",")
	for sleepFor(ctx, 3*time.Second) {
		if strings.Contains(f.options.faults, "old_disk") {
			for _, member := range f.getMembers() {
				f.copyDiskImage(member)
			}
		}
		f.random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
		for _, name := range names {
			if !sleepFor(ctx, f.drawDuration(200, 1500)) {
				return
			}
			record := &Record{Kind: kindFault, Label: name, Start: f.recorder.getTime()}
			f.currentFault, f.emptiedVoterCount = name, 0
			for _, target := range f.injectFault(name) {
				record.Message += fmt.Sprintf("node%d ", target.index)
			}
			record.CommitStart = f.recorder.getTime()
			for _, member := range f.getMembers() {
				if member.process.hasExited() {
					f.startNodes(member)
				}
			}
			err := f.waitUntilHealthy(recoveryTimeout)
			f.recorder.addRecord(record)
			f.lostVoterRecovery.Wait()
			log.Printf("t=%.1f %s %slasted %.1fs, healthy %.1fs later", record.Start.Seconds(), name, record.Message,
				(record.CommitStart - record.Start).Seconds(), (record.End - record.CommitStart).Seconds())
			if err != nil {
				f.recorder.addViolation("no_recovery", "not healthy %v after %s: %v", recoveryTimeout, name, err)
				return
			}
		}
	}
}

func (f *injector) drawDuration(minMs, maxMs int) time.Duration {
	return time.Duration(minMs+f.random.IntN(maxMs-minMs+1)) * time.Millisecond
}

// selectNodes returns count random members. preference is "", "leader" or "voters".
func (f *injector) selectNodes(count int, preference string) []*node {
	members := f.getMembers()
	f.random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	if status, err := f.getStatus(); err == nil && preference != "" {
		getRank := func(member *node) int {
			switch memberStatus := findNodeStatus(status, member); {
			case memberStatus.ID == status.Leader:
				return 0
			case preference == "voters" && slices.Contains(memberStatus.Roles, "voter"):
				return 1
			}
			return 2
		}
		slices.SortStableFunc(members, func(a, b *node) int { return getRank(a) - getRank(b) })
	}
	return members[:count]
}

func (f *injector) injectFault(name string) (targets []*node) {
	memberCount, tolerance := len(f.getMembers()), f.options.faultTolerance
	preference := pickElement(f.random, []string{"", "leader"})
	targets = f.selectNodes(tolerance, preference)
	for _, target := range targets {
		// The scenarios replaced_peers and drained_peers cover an image whose other voters are all retired.
		if f.replacementCount-target.imageReplacementCount > tolerance {
			requireSuccess(os.RemoveAll(target.dataDirectory + ".image"))
			target.imageTime = time.Time{}
		}
	}
	switch name {
	case "none":
		time.Sleep(5 * time.Second)
		return nil
	case "kill":
		return f.restartNodes(syscall.SIGKILL, f.selectNodes(tolerance, ""), f.drawDuration(0, 4000))
	case "kill_leader":
		return f.restartNodes(syscall.SIGKILL, f.selectNodes(tolerance, "leader"), f.drawDuration(2000, 4000))
	case "terminate":
		f.restartNodes(syscall.SIGTERM, targets, f.drawDuration(0, 2000))
	case "crash_loop":
		for range 5 {
			f.restartNodes(syscall.SIGKILL, targets, 0)
			time.Sleep(f.drawDuration(50, 1200))
		}
	case "overlapping_crashes":
		f.crashRandomNodes(nil)
		return nil
	case "overlapping_crashes_empty_disk":
		var previous *quire.ClusterStatus
		if f.options.shouldRecoverLostVoters {
			previous, _ = f.getStatus()
		}
		f.crashRandomNodes(targets)
		f.emptiedVoterCount = countDeclaredVoters(targets)
		f.startLostVoterRecovery(previous, targets)
	case "kill_majority":
		return f.restartNodes(syscall.SIGKILL, f.selectNodes(memberCount/2+1, preference), time.Second)
	case "kill_all":
		f.restartNodes(syscall.SIGKILL, f.getMembers(), time.Second)
		return nil
	case "outage":
		f.restartNodes(syscall.SIGKILL, targets, min(f.options.repairDelay, 15*time.Second)+f.drawDuration(500, 6000))
	case "pause":
		f.pauseNodes(targets, f.drawDuration(200, 3000))
	case "pause_7s":
		f.pauseNodes(targets, 7*time.Second)
	case "pause_35s":
		f.pauseNodes(targets, 35*time.Second)
	case "empty_disk":
		f.replaceDisks(targets, targets)
	case "kill_all_empty_disk":
		f.emptiedVoterCount = countDeclaredVoters(targets)
		f.replaceDisks(targets, f.getMembers())
	case "kill_all_old_disk":
		f.restoreDiskImages(targets, f.getMembers())
	case "empty_disk_kill_all":
		// The crash interrupts the repair.
		f.replaceDisks(targets, targets)
		time.Sleep(f.drawDuration(0, 1500))
		// Until the restart, the other voters have a quorum and need no `cluster resume`.
		f.emptiedVoterCount = countDeclaredVoters(targets)
		f.restartNodes(syscall.SIGKILL, f.getMembers(), 0)
	case "old_disk":
		f.restoreDiskImages(targets, targets)
	case "partition":
		return f.isolateNodes(f.selectNodes((memberCount-1)/2, ""), true, true)
	case "partition_leader":
		return f.isolateNodes(f.selectNodes(tolerance, "leader"), true, true)
	case "partition_voters":
		return f.isolateNodes(f.selectNodes((memberCount-1)/2, "voters"), true, true)
	case "one_way":
		isOutbound := f.random.IntN(2) == 0
		f.isolateNodes(targets, isOutbound, !isOutbound)
	case "random_links", "slow_links":
		for range 3 {
			for _, from := range f.getMembers() {
				for _, to := range f.getMembers() {
					if isAffected := from != to && f.random.IntN(6) == 0; name == "random_links" {
						f.network.isBlocked[from.index][to.index].Store(isAffected)
					} else if isAffected {
						f.network.delayMs[from.index][to.index].Store(f.random.Int64N(200))
					}
				}
			}
			time.Sleep(2 * time.Second)
		}
		f.network.restoreLinks()
		return nil
	case "reset_connections":
		for range 4 {
			f.network.closeConnections()
			time.Sleep(f.drawDuration(500, 1200))
		}
		return nil
	case "join_drain":
		return f.replaceMember(targets[0], func() {})
	case "join_drain_kill":
		return f.replaceMember(targets[0], func() {
			time.Sleep(f.drawDuration(0, 1500))
			f.restartNodes(syscall.SIGKILL, f.selectNodes(pickElement(f.random, []int{1, 2, memberCount + 1}), preference), 0)
		})
	case "drop_indexes":
		f.recorder.addEvent("drop_indexes", f.admin.DropIndexes(context.Background()))
		time.Sleep(f.drawDuration(0, 500))
		f.restartNodes(syscall.SIGKILL, targets, 0)
		f.recorder.addEvent("rebuild_indexes", f.admin.RebuildIndexes(context.Background()))
	default:
		if !f.injectExtendedFault(name, targets) {
			requireSuccess(fmt.Errorf("fault %q is unknown", name))
		}
	}
	return targets
}

func (f *injector) restartNodes(signal syscall.Signal, targets []*node, downtime time.Duration) []*node {
	f.stopNodes(signal, targets...)
	time.Sleep(downtime)
	f.startNodes(targets...)
	return targets
}

// crashRandomNodes kills, pauses and resumes random members for about 25 s without waiting for repairs.
// At one random step it empties the disks of destroyed.
func (f *injector) crashRandomNodes(destroyed []*node) {
	const stepCount = 24
	members, destructionStep := f.getMembers(), f.random.IntN(stepCount/2)
	var stopped []*node
	resumeNode := func(target *node) {
		if target.process.hasExited() {
			f.startNodes(target)
		}
		f.signalNodes(syscall.SIGCONT, target)
		stopped = slices.DeleteFunc(stopped, func(other *node) bool { return other == target })
	}
	for step := range stepCount {
		switch target := pickElement(f.random, members); {
		case step == destructionStep:
			f.stopNodes(syscall.SIGKILL, destroyed...)
			f.replacementCount += len(destroyed)
			for _, member := range destroyed {
				member.removeDisks()
				resumeNode(member)
			}
		case slices.Contains(stopped, target):
			resumeNode(target)
		case len(stopped) > f.options.faultTolerance:
			resumeNode(pickElement(f.random, stopped))
		case f.random.IntN(3) == 0:
			f.signalNodes(syscall.SIGSTOP, target)
			stopped = append(stopped, target)
		default:
			f.stopNodes(syscall.SIGKILL, target)
			stopped = append(stopped, target)
		}
		time.Sleep(f.drawDuration(100, 2000))
	}
	for len(stopped) > 0 {
		resumeNode(stopped[0])
	}
	time.Sleep(heartbeatTimeout)
}

// countDeclaredVoters returns the number of nodes with --role voter.
func countDeclaredVoters(nodes []*node) (voterCount int) {
	for _, member := range nodes {
		if member.role == "voter" {
			voterCount++
		}
	}
	return voterCount
}

// removeDisks removes the data directory and the disk image.
func (n *node) removeDisks() {
	requireSuccess(os.RemoveAll(n.dataDirectory))
	requireSuccess(os.RemoveAll(n.dataDirectory + ".image"))
	n.imageTime = time.Time{}
}

func (f *injector) pauseNodes(targets []*node, duration time.Duration) {
	f.signalNodes(syscall.SIGSTOP, targets...)
	time.Sleep(duration)
	f.signalNodes(syscall.SIGCONT, targets...)
}

// replaceDisks restarts the nodes in killed, the targets among them on empty disks. It returns when
// each target has joined with a new id.
func (f *injector) replaceDisks(targets, killed []*node) {
	previous, _ := f.getStatus()
	f.stopNodes(syscall.SIGKILL, killed...)
	for _, target := range targets {
		target.removeDisks()
	}
	f.replacementCount += len(targets)
	f.startNodes(killed...)
	if len(killed) > len(targets) {
		f.startLostVoterRecovery(previous, targets)
	}
	leaderlessSince := time.Now()
	err := retryUntilSuccess(recoveryTimeout, func() error {
		status, err := f.getStatus()
		f.resumeIfLeaderless(&leaderlessSince, err)
		for _, target := range targets {
			if id := findNodeStatus(status, target).ID; err == nil && (id == 0 || id == findNodeStatus(previous, target).ID) {
				return fmt.Errorf("node%d has id %d, expected a new one; problems %q", target.index, id, status.Problems)
			}
		}
		return err
	})
	if err != nil {
		f.recorder.addViolation("no_recovery", "no join %v after a restart on an empty disk: %v", recoveryTimeout, err)
	}
}

func (c *cluster) copyDiskImage(target *node) {
	if !target.imageTime.IsZero() {
		return
	}
	c.signalNodes(syscall.SIGSTOP, target)
	defer c.signalNodes(syscall.SIGCONT, target)
	// System calls in progress complete after SIGSTOP.
	time.Sleep(100 * time.Millisecond)
	requireSuccess(exec.Command("cp", "-a", "--sparse=always", target.dataDirectory, target.dataDirectory+".image").Run())
	target.imageTime, target.imageReplacementCount = time.Now(), c.replacementCount
}

// restoreDiskImages restarts the nodes in killed, the targets among them on older disk images.
func (c *cluster) restoreDiskImages(targets, killed []*node) {
	for _, target := range targets {
		if target.imageTime.IsZero() {
			c.copyDiskImage(target)
			time.Sleep(3 * time.Second)
		}
	}
	c.recorder.addEvent("health_before_old_disk", c.waitUntilHealthy(recoveryTimeout))
	c.stopNodes(syscall.SIGKILL, killed...)
	for _, target := range targets {
		log.Printf("node%d restarts on a disk image of age %.0fs", target.index, time.Since(target.imageTime).Seconds())
		requireSuccess(os.RemoveAll(target.dataDirectory))
		requireSuccess(os.Rename(target.dataDirectory+".image", target.dataDirectory))
		target.imageTime = time.Time{}
	}
	c.startNodes(killed...)
	time.Sleep(heartbeatTimeout)
}

// isolateNodes blocks the links between the minority targets and the other members, and sends
// commits to each target meanwhile.
func (f *injector) isolateNodes(targets []*node, isOutbound, isInbound bool) []*node {
	status, _ := f.getStatus()
	voterBalance := 0
	for _, member := range f.getMembers() {
		isTarget := slices.Contains(targets, member)
		if isVoter := slices.Contains(findNodeStatus(status, member).Roles, "voter"); isVoter && isTarget {
			voterBalance++
		} else if isVoter {
			voterBalance--
		}
		for _, target := range targets {
			f.network.isBlocked[target.index][member.index].Store(isOutbound && !isTarget)
			f.network.isBlocked[member.index][target.index].Store(isInbound && !isTarget)
		}
	}
	partition := &Record{Kind: kindPartition, Start: f.recorder.getTime()}
	if voterBalance > 0 {
		partition.Start += quorumGracePeriod
	}
	ctx, cancel := context.WithTimeout(context.Background(), f.drawDuration(5000, 8000))
	defer cancel()
	var probes sync.WaitGroup
	for _, target := range targets {
		probe := f.workload.createWorker()
		probes.Go(func() { probe.probeMinority(ctx, target) })
		if voterBalance < 0 {
			probes.Go(func() { f.workload.createWorker().probeNodeWithoutQuorum(ctx, target) })
		}
	}
	<-ctx.Done()
	probes.Wait()
	f.recorder.addRecord(partition)
	f.network.restoreLinks()
	return targets
}

// replaceMember joins a node with the role of target, and then drains and removes target. It calls
// injectCrash after the start of the join and of the drain.
func (f *injector) replaceMember(target *node, injectCrash func()) []*node {
	ctx, added := context.Background(), f.addNode(target.role)
	f.startNodes(added)
	injectCrash()
	err := f.waitUntilHealthy(recoveryTimeout)
	var id uint64
	if err == nil {
		f.workload.nodeClients[added.index].Store(f.connectClient(f.buildRestrictedConfig(added)))
		err = retryUntilSuccess(recoveryTimeout, func() error {
			status, err := f.getStatus()
			targetStatus := findNodeStatus(status, target)
			if id = targetStatus.ID; err != nil || targetStatus.State == "drained" {
				return err
			}
			if targetStatus.State == "up" {
				err = f.admin.DrainNode(ctx, id)
				injectCrash()
			}
			return fmt.Errorf("status %+v, problems %q, drain error %w", targetStatus, status.Problems, err)
		})
	}
	if err != nil {
		f.recorder.addViolation("no_recovery", "replacing node%d by node%d exceeded %v: %v", target.index, added.index, recoveryTimeout, err)
		return []*node{target, added}
	}
	target.process.isExitExpected.Store(true)
	f.recorder.addEvent("remove_node", retryUntilSuccess(10*time.Second, func() error { return f.admin.RemoveNode(ctx, id, quire.RemoveOptions{}) }))
	f.stopNodes(syscall.SIGKILL, target)
	f.workload.nodeClients[target.index].Store(nil)
	target.isRemoved = true
	f.replacementCount++
	target.removeDisks()
	return []*node{target, added}
}
