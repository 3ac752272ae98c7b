//go:build linux

package main

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/quirebackend"
)

const (
	warmupDuration  = 3 * time.Second
	baselineSeconds = 7
	// minRecoveryDuration is the shortest load after the end of a fault.
	minRecoveryDuration = 6 * time.Second
)

// trial is one scenario at one target, under its own audited run of the workload.
type trial struct {
	cluster  *cluster
	scenario *scenario
	load     workload.RunOptions
	settings *settings
	// These are set before each trial.
	leader *server
	voters []*server
	// These are set as far as scenario.targetCount requires.
	target, secondTarget *server
	result               result
}

// prepareCluster chooses the target, and reports whether the trial applies to the cluster.
func (t *trial) prepareCluster(ctx context.Context) (isApplicable bool, err error) {
	status, err := t.cluster.waitUntilHealthy(ctx)
	if err != nil || t.scenario.targetCount > min(status.FaultTolerance, len(t.cluster.listServers(status, t.result.Role))) {
		return false, err
	}
	// The voters would take a series of slow nodes for noise, and the mark of one outlasts its trial.
	if t.scenario.isSlowness || t.cluster.hadSlowNode {
		for _, node := range t.cluster.servers {
			node.interceptsSyncs = t.scenario.interceptsSyncs
		}
		if err := t.cluster.restartNodes(); err != nil {
			return false, err
		}
		if status, err = t.cluster.waitUntilHealthy(ctx); err != nil {
			return false, err
		}
	}
	t.voters = slices.Concat(t.cluster.listServers(status, "leader"), t.cluster.listServers(status, "follower"))
	t.leader = t.voters[0]
	candidates := t.cluster.listServers(status, t.result.Role)
	padded := slices.Concat(candidates, []*server{nil, nil})
	t.cluster.hadSlowNode, t.target, t.secondTarget = t.scenario.isSlowness || t.scenario.inject == nil, padded[0], padded[1]
	return len(candidates) >= t.scenario.targetCount, nil
}

func (t *trial) runLoad(ctx context.Context) error {
	if t.scenario.inject == nil {
		return t.runOutage(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	duration := t.scenario.duration + t.scenario.durationPerNode*time.Duration(len(t.cluster.servers))
	loadedDuration := duration + max(minRecoveryDuration, duration/5)
	options := t.load
	options.Warmup, options.Duration, options.IncludesTimeline = warmupDuration, baselineSeconds*time.Second+loadedDuration, true
	var injection sync.WaitGroup
	var injectionErr error
	options.ReadStartTime = func(context.Context) (time.Time, error) {
		injection.Go(func() {
			// Transactions of the baseline end before the fault.
			if !lifetime.Sleep(ctx, warmupDuration+baselineSeconds*time.Second+pollInterval) {
				return
			}
			t.result.FaultTime = time.Now()
			if injectionErr = t.scenario.inject(t, ctx); injectionErr != nil {
				cancel()
			} else if time.Since(t.result.FaultTime) > loadedDuration {
				t.result.addMiss("the scenario outlasted its load of %v", loadedDuration)
			}
		})
		return time.Time{}, nil
	}
	report, err := workload.Run(ctx, quirebackend.New(t.cluster.client), options)
	injection.Wait()
	if err := errors.Join(err, injectionErr, ctx.Err()); err != nil {
		return err
	}
	t.result.evaluateReport(t.scenario, report)
	return nil
}
