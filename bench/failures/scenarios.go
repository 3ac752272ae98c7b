//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	faultDuration = 10 * time.Second
	longAbsence   = 5 * time.Minute
	// stutterInterval is the length of each stop, and of the run between two.
	stutterInterval = 50 * time.Millisecond
	// restartDuration is the time that the load allows for each node of a rolling restart.
	restartDuration = 8 * time.Second
)

// scenario is one fault, or one operation of maintenance.
type scenario struct {
	name string
	// limitMs bounds the latency of every transaction, unless it is 0.
	limitMs float64
	// The load allows duration, plus durationPerNode for each node, for inject.
	duration, durationPerNode time.Duration
	// targetCount is the number of nodes of one role that fail, or 0 for a scenario of the whole cluster.
	targetCount int
	// isSlowness requires the status to name the target, and the p99 to recover during the fault.
	isSlowness      bool
	interceptsSyncs bool
	inject          func(*trial, context.Context) error
	// An element of outageScenarios has one of these instead of inject.
	fault    condition
	overload *overloadCallers
}

var scenarios = slices.Concat(latencyScenarios, outageScenarios)

// latencyScenarios are judged by the failures and latencies of the transactions.
var latencyScenarios = []scenario{
	{name: "kill", targetCount: 1, limitMs: 1000, duration: faultDuration, inject: (*trial).killTarget},
	{name: "pause", targetCount: 1, limitMs: 1000, duration: faultDuration, inject: (*trial).pauseTarget},
	{name: "isolate", targetCount: 1, limitMs: 1000, duration: faultDuration, inject: (*trial).isolateTarget},
	{name: "kill-and-pause", targetCount: 2, limitMs: 1000, duration: faultDuration, inject: (*trial).killAndPauseTargets},
	{name: "slow-network", targetCount: 1, isSlowness: true, duration: faultDuration, inject: (*trial).delayNetwork},
	{name: "stutter", targetCount: 1, isSlowness: true, duration: faultDuration, inject: (*trial).stutterTarget},
	{name: "slow-disk", targetCount: 1, isSlowness: true, interceptsSyncs: true, duration: faultDuration, inject: (*trial).delaySyncs},
	{name: "restart-all", limitMs: 10_000, duration: faultDuration, inject: (*trial).restartAll},
	{name: "rolling-restart", limitMs: 300, durationPerNode: restartDuration, inject: (*trial).restartEach},
	{name: "rolling-upgrade", limitMs: 300, durationPerNode: restartDuration, inject: (*trial).upgradeEach},
	{name: "rotate-key", limitMs: 300, duration: faultDuration, inject: (*trial).rotateKey},
	{name: "long-absence", targetCount: 1, limitMs: 1000, duration: longAbsence, inject: (*trial).killTarget},
}

func (t *trial) killTarget(ctx context.Context) error {
	if err := t.target.stopProcess(syscall.SIGKILL); err != nil {
		return err
	}
	return t.measureCatchUp(ctx, t.target.startProcess)
}

func (t *trial) pauseTarget(ctx context.Context) error {
	if err := t.target.sendSignal(syscall.SIGSTOP); err != nil {
		return err
	}
	return t.measureCatchUp(ctx, func() error { return t.target.sendSignal(syscall.SIGCONT) })
}

func (t *trial) killAndPauseTargets(ctx context.Context) error {
	if err := errors.Join(t.secondTarget.sendSignal(syscall.SIGSTOP), t.target.stopProcess(syscall.SIGKILL)); err != nil {
		return err
	}
	return t.measureCatchUp(ctx, func() error {
		return errors.Join(t.secondTarget.sendSignal(syscall.SIGCONT), t.target.startProcess())
	})
}

func (t *trial) isolateTarget(ctx context.Context) error {
	endFault, err := isolateHost(t.target.index)
	if err != nil {
		return err
	}
	return t.measureCatchUp(ctx, endFault)
}

// measureCatchUp ends the fault after its duration, and waits until the target lacks less than half a second of commits.
func (t *trial) measureCatchUp(ctx context.Context, endFault func() error) error {
	lifetime.Sleep(ctx, t.scenario.duration)
	if err := endFault(); err != nil {
		return err
	}
	t.result.CatchUpSeconds = t.cluster.measureWait(ctx, t.target, settleTimeout, func(node quire.NodeStatus) bool {
		return node.State == "up" && float64(max(node.VoterLagCommits, node.ReplicaLagCommits)) <= t.load.Rate/2
	})
	if limit := t.scenario.duration / 2; t.result.CatchUpSeconds == nil || *t.result.CatchUpSeconds > limit.Seconds() {
		t.result.addMiss("not caught up within %v", limit)
	}
	return nil
}

func (t *trial) delayNetwork(ctx context.Context) error {
	endFault, err := delayHosts([]*server{t.target}, addedDelayTable)
	if err != nil {
		return err
	}
	t.measureDetection(ctx)
	return endFault()
}

func (t *trial) delaySyncs(ctx context.Context) error {
	t.target.isSyncDelayed.Store(true)
	defer t.target.isSyncDelayed.Store(false)
	t.measureDetection(ctx)
	return nil
}

func (t *trial) stutterTarget(ctx context.Context) (err error) {
	signals := lifetime.NewGroup()
	signals.Start(func(ctx context.Context) {
		for err == nil && lifetime.Sleep(ctx, stutterInterval) {
			err = t.target.pauseBriefly(stutterInterval)
		}
	})
	t.measureDetection(ctx)
	signals.Stop()
	return err
}

// measureDetection returns after the duration of the fault.
func (t *trial) measureDetection(ctx context.Context) {
	endTime := time.Now().Add(t.scenario.duration)
	t.result.DetectionSeconds = t.cluster.measureWait(ctx, t.target, t.scenario.duration, func(node quire.NodeStatus) bool { return node.SlowReason != "" })
	if t.result.DetectionSeconds == nil {
		t.result.addMiss("the status did not name the node")
	}
	lifetime.Sleep(ctx, time.Until(endTime))
}

func (t *trial) restartAll(context.Context) error {
	return t.cluster.restartNodes()
}

func (t *trial) restartEach(ctx context.Context) error {
	t.result.StopSeconds = new(0.0)
	for _, node := range t.cluster.servers {
		stopTime := time.Now()
		if err := node.stopProcess(syscall.SIGTERM); err != nil {
			return err
		}
		*t.result.StopSeconds = max(*t.result.StopSeconds, time.Since(stopTime).Seconds())
		if err := node.startProcess(); err != nil {
			return err
		}
		if err := t.cluster.waitUntilReady(ctx, node); err != nil {
			return err
		}
		if _, err := t.cluster.waitUntilHealthy(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) upgradeEach(ctx context.Context) error {
	for _, node := range t.cluster.servers {
		node.binary = cmp.Or(t.settings.nextBinary, t.settings.binary)
	}
	if err := t.restartEach(ctx); err != nil {
		return err
	}
	_, err := t.cluster.client.FinalizeUpgrade(ctx)
	return err
}

func (t *trial) rotateKey(ctx context.Context) error {
	if err := t.cluster.writeKeyFile(t.cluster.keys...); err != nil {
		return err
	}
	if _, err := t.cluster.client.RotateKey(ctx); err != nil {
		return err
	}
	lifetime.Sleep(ctx, t.scenario.duration/2)
	if err := t.cluster.client.RetirePreviousKey(ctx); err != nil {
		return err
	}
	return t.cluster.writeKeyFile(t.cluster.keys[1])
}
