//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/quirebackend"
)

const (
	// The overload of the workload begins after a third of the time outside its burst, as these faults do.
	outageBaseline       = 15 * time.Second
	outageRecovery       = 2 * outageBaseline
	maxElectionsPerEvent = 2
	// startDelay separates the last survey from the warmup.
	startDelay = time.Second
)

var electionPattern = regexp.MustCompile(`(?m)^time=(\S+) .*became the Raft leader`)

// runOutage runs the load on several clients, through the scenario's fault or overload and the recovery from it.
func (t *trial) runOutage(ctx context.Context) (err error) {
	options := t.load
	options.Warmup, options.Duration, options.IncludesTimeline = warmupDuration, outageBaseline+t.scenario.duration+outageRecovery, true
	if callers := t.scenario.overload; callers != nil {
		options.Scenario, options.Rate, options.OverloadDuration = workload.ScenarioOverload, options.Rate/loadShare, t.scenario.duration
		options.OperationTimeout, options.ImmediateRetryCount = cmp.Or(callers.deadline, options.OperationTimeout), callers.retryCount
	}
	group, ctx := errgroup.WithContext(ctx)
	// Each part waits for the surveys of the others.
	surveyed, started, reports := make(chan struct{}, t.settings.generatorCount), make(chan struct{}), make([]*workload.Report, t.settings.generatorCount)
	var startTime time.Time
	options.ReadStartTime = func(ctx context.Context) (time.Time, error) {
		surveyed <- struct{}{}
		select {
		case <-started:
			return startTime, nil
		case <-ctx.Done():
			return time.Time{}, ctx.Err()
		}
	}
	for index := range reports {
		partOptions := options
		partOptions.Part = workload.Part{Index: index, Count: len(reports)}
		group.Go(func() error {
			client, err := quire.Connect(ctx, t.cluster.config)
			if err != nil {
				return err
			}
			defer client.Close()
			reports[index], err = workload.Run(ctx, quirebackend.New(client), partOptions)
			return err
		})
	}
	group.Go(func() error {
		for range reports {
			select {
			case <-surveyed:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		startTime = time.Now().Add(startDelay)
		close(started)
		return t.injectOutage(ctx, startTime.Add(warmupDuration))
	})
	if err := group.Wait(); err != nil {
		return err
	}
	if t.result.Report, err = workload.MergeReports(reports); err != nil {
		return err
	}
	return t.evaluateOutage()
}

// injectOutage holds the conditions and the observers until the end of the load, and injects the scenario's fault meanwhile.
func (t *trial) injectOutage(ctx context.Context, measuredFrom time.Time) (err error) {
	t.result.FaultTime = measuredFrom.Add(outageBaseline)
	returnTime := t.result.FaultTime.Add(t.scenario.duration)
	loadCtx, cancel := context.WithDeadline(ctx, returnTime.Add(outageRecovery))
	var observers sync.WaitGroup
	defer observers.Wait()
	defer cancel()
	for range t.settings.observerCount {
		observers.Go(func() { t.pollStatus(loadCtx) })
	}
	for _, name := range t.settings.conditionNames {
		if name == t.scenario.name {
			continue
		}
		endCondition, startErr := conditions[name](t)
		if startErr != nil {
			return startErr
		}
		defer func() { err = errors.Join(err, endCondition()) }()
	}
	if t.scenario.fault != nil && lifetime.Sleep(ctx, time.Until(t.result.FaultTime)) {
		endFault, err := t.scenario.fault(t)
		if err != nil {
			return err
		}
		lifetime.Sleep(ctx, time.Until(returnTime))
		if err := endFault(); err != nil {
			return err
		}
	}
	<-loadCtx.Done()
	return ctx.Err()
}

// pollStatus requests the status about once a second, as a dashboard does.
func (t *trial) pollStatus(ctx context.Context) {
	for lifetime.Sleep(ctx, lifetime.AddJitter(time.Second)) {
		callCtx, cancel := context.WithTimeout(ctx, 2*time.Second)
		_, _ = t.cluster.client.GetClusterStatus(callCtx) // The first generator measures the latency.
		cancel()
	}
}

func (t *trial) evaluateOutage() error {
	r, report := &t.result, t.result.Report
	eventSeconds := []int{int(outageBaseline.Seconds()), int((outageBaseline + t.scenario.duration).Seconds())}
	if t.scenario.overload == nil {
		report.Evaluate(eventSeconds)
	}
	r.Misses = append(r.Misses, report.Verdict.Misses...)
	if slices.ContainsFunc(report.Verdict.Intervals, func(interval workload.Interval) bool {
		return interval.StartSecond < eventSeconds[0] && interval.Miss == "goodput"
	}) {
		r.addMiss("the goodput was low before the fault")
	}
	returnTime := r.FaultTime.Add(t.scenario.duration)
	boundaries := []time.Time{r.FaultTime.Add(-outageBaseline), r.FaultTime, returnTime, returnTime.Add(outageRecovery)}
	r.ElectionCounts = make([]int, len(boundaries)-1)
	for _, node := range t.cluster.servers {
		log, err := os.ReadFile(node.logFile.Name())
		if err == nil {
			err = countElections(log, boundaries, r.ElectionCounts)
		}
		if err != nil {
			return fmt.Errorf("count the elections in %s: %w", node.logFile.Name(), err)
		}
	}
	if slices.Max(r.ElectionCounts) > maxElectionsPerEvent {
		r.addMiss("over %d elections for one event", maxElectionsPerEvent)
	}
	return nil
}

// countElections adds each election that log reports as won from boundaries[i] to before boundaries[i+1] to counts[i].
func countElections(log []byte, boundaries []time.Time, counts []int) error {
	for _, match := range electionPattern.FindAllSubmatch(log, -1) {
		electionTime, err := time.Parse(time.RFC3339, string(match[1]))
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(boundaries, electionTime.Before); index > 0 {
			counts[index-1]++
		}
	}
	return nil
}
