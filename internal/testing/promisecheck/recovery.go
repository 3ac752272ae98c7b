//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/palisade-docs/quire"
)

// lostVoterDelay is the time for which the voters must wait for lost disks alone before `cluster recover` runs.
const lostVoterDelay = 5 * time.Second

func (c *cluster) recordVersionGaps() {
	if err := retryUntilSuccess(20*time.Second, func() error {
		status, err := c.getStatus()
		if err != nil {
			return err
		}
		for _, gap := range status.VersionGaps {
			log.Printf("version gap %+v", gap)
			c.recorder.addRecord(&Record{Kind: kindVersionGap, Snapshot: gap.LastShared, Result: fmt.Sprint(gap.LastAssigned), Version: gap.End})
		}
		return nil
	}); err != nil {
		c.recorder.addViolation("unreadable", "no status with the version gaps: %v", err)
	}
}

// runRecoverCommand names the removed nodes and c.absentNodes in --stopped.
func (c *cluster) runRecoverCommand(timeout time.Duration, coordinator *node) error {
	arguments := []string{"cluster", "recover", "--yes", "--json", "--endpoint", coordinator.address}
	for _, member := range c.nodes {
		if member.isRemoved || slices.Contains(c.absentNodes, member) {
			arguments = append(arguments, "--stopped", member.address)
		}
	}
	_, err := c.runCommand(timeout, arguments...)
	log.Printf("  recover through node%d with timeout %v: %.400s", coordinator.index, timeout, strings.Join(strings.Fields(fmt.Sprint(err)), " "))
	c.recorder.addEvent("recover", err)
	return err
}

// startLostVoterRecovery runs recoverFromLostVoters in a goroutine if -recover-lost-voters is set.
func (f *injector) startLostVoterRecovery(previous *quire.ClusterStatus, destroyed []*node) {
	if f.options.shouldRecoverLostVoters {
		f.lostVoterRecovery.Go(func() { f.recoverFromLostVoters(previous, destroyed) })
	}
}

// recoverFromLostVoters performs the step of docs/operations.md, "No leader", for voters that restarted without a leader
// after another voter lost its disk. It runs `cluster recover` once, and only if every missing voter is a node of destroyed
// with its id in previous. It records no kindDroppedInterval, so every acknowledged commit must survive.
func (f *injector) recoverFromLostVoters(previous *quire.ClusterStatus, destroyed []*node) {
	hasIntactDisk := func(id uint64) bool {
		return !slices.ContainsFunc(destroyed, func(target *node) bool { return findNodeStatus(previous, target).ID == id })
	}
	waitStart := time.Now()
	for deadline := waitStart.Add(recoveryTimeout); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		if _, err := f.getStatus(); err == nil {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		plan, err := f.admin.PlanRecovery(ctx)
		cancel()
		if err != nil || plan.Leader != 0 || len(plan.MissingVoters) == 0 || slices.ContainsFunc(plan.MissingVoters, hasIntactDisk) {
			waitStart = time.Now()
		} else if time.Since(waitStart) >= lostVoterDelay {
			log.Printf("  no leader: the restarted voters wait for the destroyed voters %v", plan.MissingVoters)
			survivors := slices.DeleteFunc(f.getMembers(), func(member *node) bool { return slices.Contains(destroyed, member) })
			if err := f.runRecoverCommand(20*time.Second, survivors[0]); err != nil {
				f.recorder.addViolation("no_recovery", "cluster recover without the destroyed voters %v: %v", plan.MissingVoters, err)
			}
			return
		}
	}
}

// injectRecoveryFault makes up to f voters unreachable, restarts the others and runs `cluster recover`. No disk
// is old, so no commit may be lost and every node must rejoin. It reports whether name is such a fault.
func (f *injector) injectRecoveryFault(name string) bool {
	variant, isRecovery := strings.CutPrefix(name, "recover_")
	if !isRecovery {
		return false
	}
	if variant == "dropping" {
		f.dropCommits()
		return true
	}
	members, voterCount := f.selectNodes(len(f.getMembers()), "voters"), 2*f.options.faultTolerance+1
	if f.random.IntN(4) == 0 {
		members[0], members[voterCount-1] = members[voterCount-1], members[0]
	}
	absent, restarted := slices.Clone(members[:f.options.faultTolerance]), members[f.options.faultTolerance:voterCount]
	if len(members) >= voterCount+2 && f.random.IntN(2) == 0 {
		absent = append(absent, members[voterCount])
	}
	f.absentNodes = absent
	operation := pickElement(f.random, []string{"kill", "pause", "partition"})
	for _, target := range absent {
		log.Printf("%s: %s node%d", name, operation, target.index)
	}
	switch f.signalNodes(syscall.SIGKILL, restarted...); operation {
	case "kill":
		time.Sleep(f.drawDuration(0, pickElement(f.random, []int{0, 1500})))
		f.stopNodes(syscall.SIGKILL, absent...)
	case "pause":
		f.signalNodes(syscall.SIGSTOP, absent...)
	case "partition":
		f.partitionNodes(absent)
	}
	f.restartNodes(syscall.SIGKILL, restarted, 0)
	time.Sleep(3 * time.Second)
	var commands sync.WaitGroup
	switch coordinator := pickElement(f.random, restarted); variant {
	case "cancelled":
		_ = f.runRecoverCommand(f.drawDuration(500, 7000), coordinator)
	case "crashed":
		commands.Go(func() { _ = f.runRecoverCommand(20*time.Second, coordinator) })
		time.Sleep(f.drawDuration(1000, 8500))
		f.restartNodes(syscall.SIGKILL, []*node{pickElement(f.random, restarted)}, 0)
	case "returning":
		// The absent nodes return while the command plans, fences or waits.
		commands.Go(func() { _ = f.runRecoverCommand(20*time.Second, coordinator) })
		time.Sleep(f.drawDuration(0, pickElement(f.random, []int{100, 2200, 8000})))
		f.signalNodes(syscall.SIGCONT, absent...)
		f.network.restoreLinks()
		if operation == "kill" {
			f.startNodes(absent...)
		}
		commands.Wait()
	case "faulted":
		commands.Go(func() { _ = f.runRecoverCommand(20*time.Second, coordinator) })
		time.Sleep(f.drawDuration(0, 7000))
		target := pickElement(f.random, slices.DeleteFunc(f.getMembers(), func(member *node) bool { return slices.Contains(absent, member) }))
		f.pauseNodes([]*node{target}, f.drawDuration(500, 8000))
	case "concurrent":
		commands.Go(func() { _ = f.runRecoverCommand(20*time.Second, coordinator) })
		time.Sleep(f.drawDuration(0, 6500))
	}
	if err := retryUntilSuccess(time.Minute, func() error {
		recoveryErr := f.runRecoverCommand(20*time.Second, pickElement(f.random, restarted))
		ctx, cancel := context.WithTimeout(context.Background(), 4*time.Second)
		defer cancel()
		if _, err := f.workload.nodeClients[restarted[0].index].Load().GetClusterStatus(ctx); err != nil {
			return fmt.Errorf("%w; recovery error: %w", err, recoveryErr)
		}
		return nil
	}); err != nil {
		f.recorder.addViolation("no_recovery", "no leader after %s: %v", name, err)
	}
	commands.Wait()
	time.Sleep(f.drawDuration(0, 4000))
	f.signalNodes(syscall.SIGCONT, absent...)
	f.network.restoreLinks()
	return true
}

// dropCommits needs three nodes. Two of them commit without the third. One of the two is then partitioned and
// keeps serving clients, and the other restarts on an image from before those commits.
func (f *injector) dropCommits() {
	members := f.selectNodes(3, pickElement(f.random, []string{"", "leader"}))
	fenced, restored, lagging := members[0], members[1], members[2]
	f.absentNodes = []*node{fenced}
	f.partitionNodes([]*node{lagging})
	time.Sleep(f.drawDuration(100, 1500))
	interval := &Record{Kind: kindDroppedInterval, Start: f.recorder.getTime()}
	f.copyDiskImage(restored)
	time.Sleep(f.drawDuration(1500, 5000))
	f.stopNodes(syscall.SIGKILL, restored)
	requireSuccess(errors.Join(os.RemoveAll(restored.dataDirectory), os.Rename(restored.dataDirectory+".image", restored.dataDirectory)))
	restored.imageTime = time.Time{}
	// The proxies hold data of the dropped history, which only a restart keeps from the lagging node.
	f.stopNodes(syscall.SIGKILL, lagging)
	f.network.restoreLinks()
	f.partitionNodes([]*node{fenced})
	f.startNodes(restored, lagging)
	time.Sleep(2 * time.Second)
	if err := retryUntilSuccess(time.Minute, func() error { return f.runRecoverCommand(20*time.Second, restored) }); err != nil {
		f.recorder.addViolation("no_recovery", "recover_dropping: %v", err)
	}
	f.recorder.addRecord(interval)
	time.Sleep(5 * time.Second)
	// The node rewinds and rejoins with its data.
	f.network.restoreLinks()
	time.Sleep(heartbeatTimeout)
}

// removeDroppedHistory omits the decisions and answers of dropped histories. It keeps those of calls that began
// after the recovery, which then violate the other rules.
func removeDroppedHistory(records []*Record) (retained []*Record) {
	var intervals, gaps []*Record
	for _, record := range records {
		switch record.Kind {
		case kindDroppedInterval:
			intervals = append(intervals, record)
		case kindVersionGap:
			gaps = append(gaps, record)
		}
	}
	isDropped := func(version uint64) bool {
		return slices.ContainsFunc(gaps, func(gap *Record) bool {
			lastAssigned, _ := strconv.ParseUint(gap.Result, 10, 64)
			return lastAssigned < version && version < gap.Version
		})
	}
	for _, record := range records {
		version := max(record.Version, record.Snapshot)
		if record.Kind == kindSearch && len(record.Search.Pages) > 0 {
			version = record.Search.Pages[0].Version
		}
		end := record.End
		if record.Kind == kindTransaction && record.Status == statusUnknown {
			// Its decision follows the record.
			end += 10 * time.Second
		}
		isInInterval := slices.ContainsFunc(intervals, func(interval *Record) bool { return end > interval.Start && record.Start < interval.End })
		switch {
		case (record.Kind == kindRestore || record.Label == "restored_past") && isDropped(version), record.History != nil && isDropped(record.History.RestoredVersion):
			// A following backup also saves the commits that are dropped later.
		case isInInterval && record.Kind == kindHistory:
			// Its answer may state no version.
		case !isInInterval || !isDropped(version) && record.Status != statusAborted && record.Status != statusUnknown:
			retained = append(retained, record)
		case record.Kind == kindTransaction:
			// A resend may still commit.
			undecided := *record
			undecided.Status, undecided.Code, undecided.Version, undecided.IsCurrent, undecided.IsFresh = statusDropped, "", 0, false, false
			retained = append(retained, &undecided)
		}
		if isInInterval && record.Snapshot == 0 {
			record.IsCurrent = false
		}
	}
	return retained
}
