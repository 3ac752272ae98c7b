//go:build linux

package main

import (
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

const (
	// resumeDelay is the time without a leader after which the operator runs `cluster resume`.
	resumeDelay = 15 * time.Second
	// dormancyDelay exceeds the minute of silence after which a voter is dormant.
	dormancyDelay = 66 * time.Second
)

// isResumeDocumented reports whether docs/operations.md, "No leader", or a known issue says that the current fault needs the operator.
func (c *cluster) isResumeDocumented() bool {
	switch strings.TrimPrefix(c.currentFault, "idle_") {
	case "kill_all_empty_disk", "empty_disk_kill_all", "overlapping_crashes_empty_disk":
		// The voters return by themselves if fewer than f of their logs are lost.
		return !c.options.hasRoles || c.emptiedVoterCount >= max(1, c.options.faultTolerance)
	case "dormant_voter_kill", "lost_tail_markers", "lagging_voter_empty_disk", "empty_and_old_disk":
		return true
	}
	return false
}

// resumeIfLeaderless runs the operator's step with -resume, once the status has failed since *start for resumeDelay.
func (c *cluster) resumeIfLeaderless(start *time.Time, statusErr error) {
	if statusErr == nil {
		*start = time.Now()
	} else if c.options.shouldResume && time.Since(*start) > resumeDelay {
		_ = c.runResumeCommand()
		*start = time.Now()
	}
}

func (c *cluster) runResumeCommand(stopped ...*node) error {
	record := &Record{Kind: kindResume, Label: c.currentFault, Start: c.recorder.getTime(), IsCurrent: c.isResumeDocumented()}
	var endpoints, stoppedAddresses []string
	for _, member := range c.nodes {
		if member.isRemoved || slices.Contains(stopped, member) {
			stoppedAddresses = append(stoppedAddresses, member.address)
		} else {
			endpoints = append(endpoints, member.address)
		}
	}
	_, statusErr := c.runCommand(10*time.Second, "cluster", "status", "--timeout", "3s", "--json", "--endpoint", strings.Join(endpoints, ","))
	arguments := []string{"cluster", "resume", "--yes", "--json", "--endpoint", strings.Join(endpoints, ",")}
	if len(stoppedAddresses) > 0 {
		arguments = append(arguments, "--stopped", strings.Join(stoppedAddresses, ","))
	}
	_, err := c.runCommand(30*time.Second, arguments...)
	record.setError(err)
	record.Result = strings.Join(strings.Fields(fmt.Sprint(statusErr)), " ")
	log.Printf("  cluster resume after %s: %.300s; status before: %.700s", c.currentFault, strings.Join(strings.Fields(fmt.Sprint(err)), " "), record.Result)
	c.recorder.addRecord(record)
	return err
}

// injectKnownFault reports whether name is one of the faults after which the voters may need `cluster resume`, and so -resume.
func (f *injector) injectKnownFault(name string) bool {
	voters := f.selectNodes(len(f.getMembers()), "voters")[:2*f.options.faultTolerance+1]
	f.random.Shuffle(len(voters), func(a, b int) { voters[a], voters[b] = voters[b], voters[a] })
	lost, other := voters[:f.options.faultTolerance], voters[len(voters)-1]
	resumeWithout := func(stopped ...*node) {
		time.Sleep(8 * time.Second)
		if _, err := f.getStatus(); err != nil {
			_ = retryUntilSuccess(20*time.Second, func() error { return f.runResumeCommand(stopped...) })
		}
		time.Sleep(f.drawDuration(0, 4000))
	}
	switch name {
	case "rotate_key":
		f.rotateKey()
	case "dead_voter_restart":
		// The dead voters return later, with entries that the others may lack.
		f.stopNodes(syscall.SIGKILL, lost...)
		time.Sleep(f.drawDuration(0, pickElement(f.random, []int{0, 3000})))
		f.restartNodes(syscall.SIGKILL, []*node{other}, 0)
		resumeWithout(lost...)
	case "dormant_voter_kill":
		f.stopNodes(syscall.SIGKILL, lost...)
		time.Sleep(dormancyDelay)
		f.stopNodes(syscall.SIGKILL, other)
		f.startNodes(lost...)
		resumeWithout(other)
	case "lost_tail_markers":
		f.stopNodes(syscall.SIGKILL, f.getMembers()...)
		for _, marker := range []string{"log.tail0", "log.tail1"} {
			requireSuccess(os.Remove(filepath.Join(other.dataDirectory, "voter", marker)))
		}
		f.startNodes(f.getMembers()...)
	case "unused_seeds":
		// The documented step is a restart without those addresses.
		seeds := f.getMembers()
		for index := range 3 {
			seeds = append(seeds, &node{address: formatAddress(f.options.basePort + 2*maxNodeCount - 1 - index)})
		}
		f.stopNodes(syscall.SIGKILL, f.getMembers()...)
		f.startNodesWithSeeds(seeds, f.getMembers())
		time.Sleep(10 * time.Second)
		_, err := f.getStatus()
		f.recorder.addEvent("leader_with_unused_seeds", err)
		f.restartNodes(syscall.SIGKILL, f.getMembers(), 0)
	case "lagging_voter_empty_disk":
		// One remaining voter lacks the last commits.
		f.stopNodes(syscall.SIGKILL, other)
		time.Sleep(f.drawDuration(500, 3000))
		f.replaceDisks(lost, f.getMembers())
	case "empty_and_old_disk":
		// f+1 voter disks are empty or old, which is beyond the fault model. SIGKILL keeps the page cache, so
		// the remaining nodes have all that they received, and no commit may be lost unless they all lacked it.
		f.copyDiskImage(other)
		time.Sleep(f.drawDuration(500, 3000))
		f.stopNodes(syscall.SIGKILL, f.getMembers()...)
		requireSuccess(os.RemoveAll(other.dataDirectory))
		requireSuccess(os.Rename(other.dataDirectory+".image", other.dataDirectory))
		other.imageTime = time.Time{}
		for _, target := range lost {
			target.removeDisks()
		}
		f.replacementCount += len(lost)
		f.startNodes(f.getMembers()...)
		time.Sleep(heartbeatTimeout)
	default:
		return false
	}
	return true
}
