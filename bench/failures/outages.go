//go:build linux

package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	// zoneOutage exceeds the default repair delay.
	zoneOutage       = 3 * time.Minute
	leaderAbsence    = 15 * time.Second
	conditionOutage  = 40 * time.Second
	overloadDuration = 30 * time.Second
	shortDeadline    = 250 * time.Millisecond
	retryCount       = 3
)

// condition degrades the cluster until endFault is called. It is the fault of a scenario, or lasts for whole trials.
type condition func(*trial) (endFault func() error, err error)

var conditions = map[string]condition{"stutter-voters": (*trial).stutterVoters, "slow-links": (*trial).delayLinks}

// outageScenarios are judged by the goodput, the status latency and the elections.
var outageScenarios = []scenario{
	{name: "zone-kill", duration: zoneOutage, fault: (*trial).killZone},
	{name: "zone-pause", duration: zoneOutage, fault: (*trial).pauseZone},
	{name: "zone-isolate", duration: zoneOutage, fault: (*trial).isolateZone},
	{name: "leader-return", duration: leaderAbsence, fault: (*trial).killLeader},
	{name: "stutter-voters", duration: conditionOutage, fault: (*trial).stutterVoters},
	{name: "slow-links", duration: conditionOutage, fault: (*trial).delayLinks},
	{name: "overload", duration: overloadDuration, overload: &overloadCallers{}},
	{name: "overload-retries", duration: overloadDuration, overload: &overloadCallers{retryCount: retryCount}},
	{name: "overload-250ms", duration: overloadDuration, overload: &overloadCallers{deadline: shortDeadline}},
	{name: "overload-250ms-retries", duration: overloadDuration, overload: &overloadCallers{deadline: shortDeadline, retryCount: retryCount}},
}

// overloadCallers describes the callers of an overload. A deadline of 0 is the workload's default.
type overloadCallers struct {
	deadline   time.Duration
	retryCount int
}

// listZone returns the nodes in the zone of the leader, whose loss also causes an election.
func (t *trial) listZone() (nodes []*server) {
	for _, node := range t.cluster.servers {
		if node.index%zoneCount == t.leader.index%zoneCount {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (t *trial) killZone() (endFault func() error, err error) {
	return func() error { return startServers(t.listZone()) }, killServers(t.listZone())
}

func (t *trial) killLeader() (endFault func() error, err error) {
	return t.leader.startProcess, t.leader.stopProcess(syscall.SIGKILL)
}

func (t *trial) pauseZone() (endFault func() error, err error) {
	return func() error { return signalServers(t.listZone(), syscall.SIGCONT) }, signalServers(t.listZone(), syscall.SIGSTOP)
}

func (t *trial) isolateZone() (endFault func() error, err error) {
	return isolateHosts(t.listZone())
}

func (t *trial) delayLinks() (endFault func() error, err error) {
	return delayHosts(t.cluster.servers, linkDelayTable)
}

// stutterVoters stops each voter for half of the time, in independent random pauses, as a busy hypervisor does.
func (t *trial) stutterVoters() (endFault func() error, err error) {
	ctx, cancel := context.WithCancel(context.Background())
	var pauses sync.WaitGroup
	errs := make([]error, len(t.voters))
	for index, voter := range t.voters {
		random := rand.New(rand.NewPCG(t.load.Seed, uint64(index)))
		drawInterval := func() time.Duration { return time.Duration(random.Int64N(int64(2 * t.settings.meanPause))) }
		pauses.Go(func() {
			for errs[index] == nil && lifetime.Sleep(ctx, drawInterval()) {
				errs[index] = voter.pauseBriefly(drawInterval())
			}
		})
	}
	return func() error {
		cancel()
		pauses.Wait()
		return errors.Join(errs...)
	}, nil
}
