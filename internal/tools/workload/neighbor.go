package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// NeighborKinds names what a neighbor can do. The last affects all tenants' searches, and is not a default.
var NeighborKinds = []string{
	"reads", "listings", "searches", "watches", "pins", "downloads", "paused-downloads", "tiny-commits", "huge-commits",
	"hot-key", "slow-transactions", "import", "renames", "reverts", "purges", "index-drop",
}

// The fractions of a period at which the neighbor starts and stops. The time before is the
// reference, and the time after lets the store finish the neighbor's work.
const (
	neighborStartFraction = 0.3
	neighborStopFraction  = 0.8
)

// NeighborSource is the optional interface of a Backend that the neighbor scenario needs.
type NeighborSource interface {
	// OpenNeighbor creates a tenant with its own credential and objects.
	OpenNeighbor(ctx context.Context) (Neighbor, error)
}

// Neighbor is a tenant that sends requests as fast as the store answers them.
type Neighbor interface {
	// GetLoad takes one of NeighborKinds.
	GetLoad(kind string) NeighborLoad
	// Remove deletes the tenant's objects and credential.
	Remove(ctx context.Context) error
}

// NeighborLoad is a closed loop of CallerCount goroutines.
type NeighborLoad struct {
	CallerCount  int
	RunOperation func(ctx context.Context, callerIndex int) error
}

// NeighborSchedule assigns one kind to each period of Unix time, so that separate processes agree on it.
type NeighborSchedule struct {
	Kinds  []string
	Period time.Duration
}

// Validate returns an error that names the first invalid field.
func (s NeighborSchedule) Validate() error {
	if len(s.Kinds) == 0 || slices.ContainsFunc(s.Kinds, func(kind string) bool { return !slices.Contains(NeighborKinds, kind) }) {
		return fmt.Errorf("neighbor kinds are %q, expected one or more of %s", s.Kinds, strings.Join(NeighborKinds, ", "))
	}
	if s.Period < time.Second || s.Period > maxDuration {
		return fmt.Errorf("neighbor period %v is outside 1s to %v", s.Period, maxDuration)
	}
	return nil
}

// findPeriod returns the kind of the period that contains instant, and when the neighbor starts and stops in it.
func (s NeighborSchedule) findPeriod(instant time.Time) (kind string, startTime, stopTime time.Time) {
	number := instant.UnixNano() / int64(s.Period)
	getTime := func(fraction float64) time.Time {
		return time.Unix(0, number*int64(s.Period)+int64(fraction*float64(s.Period)))
	}
	return s.Kinds[number%int64(len(s.Kinds))], getTime(neighborStartFraction), getTime(neighborStopFraction)
}

// NeighborCounts describe the neighbor's own operations of one kind.
type NeighborCounts struct {
	ActiveSeconds  float64 `json:"active_seconds"`
	SucceededCount int64   `json:"succeeded_count"`
	FailedCount    int64   `json:"failed_count"`
	FirstError     string  `json:"first_error,omitempty"`
}

// NeighborReport has an entry for each kind that ran.
type NeighborReport map[string]*NeighborCounts

// OpenNeighbor returns the neighbor of backend.
func OpenNeighbor(ctx context.Context, backend Backend) (Neighbor, error) {
	source, isSource := backend.(NeighborSource)
	if !isSource {
		return nil, errors.New("the backend has no neighbor")
	}
	return source.OpenNeighbor(ctx)
}

// RunNeighbor follows schedule until ctx ends, and then removes neighbor.
func RunNeighbor(ctx context.Context, neighbor Neighbor, schedule NeighborSchedule) (NeighborReport, error) {
	report := NeighborReport{}
	for instant := time.Now(); ctx.Err() == nil; instant = instant.Add(schedule.Period) {
		kind, startTime, stopTime := schedule.findPeriod(instant)
		if lifetime.Sleep(ctx, time.Until(startTime)) && time.Now().Before(stopTime) {
			report[kind] = cmp.Or(report[kind], &NeighborCounts{})
			runNeighborLoad(ctx, neighbor.GetLoad(kind), stopTime, report[kind])
		}
	}
	return report, neighbor.Remove(context.WithoutCancel(ctx))
}

func runNeighborLoad(ctx context.Context, load NeighborLoad, stopTime time.Time, counts *NeighborCounts) {
	ctx, cancel := context.WithDeadline(ctx, stopTime)
	defer cancel()
	var callers sync.WaitGroup
	var mutex sync.Mutex
	startTime := time.Now()
	for callerIndex := range load.CallerCount {
		callers.Go(func() {
			for ctx.Err() == nil {
				err := load.RunOperation(ctx, callerIndex)
				mutex.Lock()
				if err == nil {
					counts.SucceededCount++
				} else if ctx.Err() == nil {
					counts.FailedCount, counts.FirstError = counts.FailedCount+1, cmp.Or(counts.FirstError, err.Error())
				}
				mutex.Unlock()
				if err != nil {
					lifetime.Sleep(ctx, closedLoopErrorDelay)
				}
			}
		})
	}
	callers.Wait()
	counts.ActiveSeconds += time.Since(startTime).Seconds()
}

// neighborScenario reports the folder transactions beside each kind of neighbor, and beside none.
type neighborScenario struct {
	runner *runner
	// neighbor is nil if another process runs it.
	neighbor         Neighbor
	idleOperation    *operation
	operationsByKind map[string]*operation
	report           NeighborReport
}

func newNeighborScenario(r *runner) *neighborScenario {
	registerTransactions := func(name string) *operation {
		return r.registerOperation(&operation{name: name, target: r.operations[0].target, isHeadline: true, execute: runFolderTransaction})
	}
	s := &neighborScenario{runner: r, idleOperation: registerTransactions("beside_none"), operationsByKind: map[string]*operation{}}
	for _, kind := range r.options.Neighbor.Kinds {
		s.operationsByKind[kind] = registerTransactions("beside_" + strings.ReplaceAll(kind, "-", "_"))
	}
	r.redirectArrival = s.redirectArrival
	return s
}

func (s *neighborScenario) redirectArrival(next arrival, offset time.Duration, _ *rand.Rand) arrival {
	if next.operation != s.runner.operations[0] {
		return next
	}
	instant := s.runner.start.Add(offset)
	if kind, startTime, stopTime := s.runner.options.Neighbor.findPeriod(instant); instant.Before(startTime) {
		next.operation = s.idleOperation
	} else if instant.Before(stopTime) {
		next.operation = s.operationsByKind[kind]
	}
	return next
}

func (s *neighborScenario) prepare(ctx context.Context) (err error) {
	if !s.runner.options.IsNeighborExternal {
		s.neighbor, err = OpenNeighbor(ctx, s.runner.backend)
	}
	return err
}

func (s *neighborScenario) runBackground(ctx context.Context) {
	if s.neighbor == nil {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, s.runner.start.Add(s.runner.end))
	defer cancel()
	var err error
	if s.report, err = RunNeighbor(ctx, s.neighbor, s.runner.options.Neighbor); err != nil {
		s.runner.problems.addProblem("remove the neighbor: %v", err)
	}
}

func (s *neighborScenario) fillReport(report *Report) { report.Neighbor = s.report }
