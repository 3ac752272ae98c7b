package admission

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

const (
	modelRequestCost = time.Millisecond
	modelRoundTrip   = 3 * time.Millisecond
)

// modelNode is a Scheduler in front of one processor, which serves requests in order of arrival.
type modelNode struct {
	ctx context.Context
	// The flood calls floodScheduler, which may be that of another node.
	scheduler, floodScheduler *Scheduler
	tasks                     sync.WaitGroup

	mutex    sync.Mutex
	idleTime time.Time
	results  map[string]*modelResult
}

type modelResult struct {
	latencies    []time.Duration
	utilization  float64
	refusalCount int
}

func (r *modelResult) getP99() time.Duration {
	slices.Sort(r.latencies)
	return r.latencies[len(r.latencies)*99/100]
}

func testModelNode(t *testing.T, test func(*testing.T, *modelNode)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		n := &modelNode{ctx: ctx, scheduler: NewScheduler(1), results: map[string]*modelResult{}}
		n.floodScheduler = n.scheduler
		defer n.tasks.Wait()
		defer cancel()
		test(t, n)
	})
}

func (n *modelNode) serveRequest(loadName string, request Request, cost time.Duration) {
	startTime, scheduler := time.Now(), n.scheduler
	if loadName == "flood" {
		scheduler = n.floodScheduler
	}
	grant, err := scheduler.StartRequest(n.ctx, request)
	if err == nil {
		n.mutex.Lock()
		delay := max(time.Until(n.idleTime), 0) + cost
		n.idleTime = time.Now().Add(delay)
		n.mutex.Unlock()
		time.Sleep(delay + modelRoundTrip)
		scheduler.FinishRequest(grant, time.Since(grant.StartTime), max(cost, request.MinCost))
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.results[loadName] == nil {
		n.results[loadName] = &modelResult{}
	}
	if result := n.results[loadName]; err == nil {
		result.latencies, result.utilization = append(result.latencies, time.Since(startTime)), result.utilization+cost.Seconds()
	} else if errcode.Has(err, errcode.Overloaded) {
		result.refusalCount++
	}
}

// startOpenLoop offers utilization of the processor, in Poisson arrivals.
func (n *modelNode) startOpenLoop(principalName string, tenantCount int, utilization float64, hasTurn bool) {
	random := rand.New(rand.NewPCG(1, uint64(len(principalName))))
	n.tasks.Go(func() {
		for n.ctx.Err() == nil {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(modelRequestCost) / utilization))
			request := Request{Flow: NewFlow(principalName, fmt.Sprint(random.IntN(tenantCount), "/")), Class: ClassCommit, HasTurn: hasTurn}
			n.tasks.Go(func() { n.serveRequest(principalName, request, modelRequestCost) })
		}
	})
}

func (n *modelNode) startFlood(request Request, callerCount int) {
	for range callerCount {
		n.tasks.Go(func() {
			for n.ctx.Err() == nil {
				n.serveRequest("flood", request, modelRequestCost)
			}
		})
	}
}

func (n *modelNode) addFloodNode() {
	n.floodScheduler = NewScheduler(1)
	n.tasks.Go(func() {
		for ; n.ctx.Err() == nil; time.Sleep(schedulerPeriod) {
			_, report := n.scheduler.BuildReport()
			n.floodScheduler.BuildReport()
			n.floodScheduler.SetReferenceReport(report)
		}
	})
}

// measureLoads returns the results of the next duration, by load.
func (n *modelNode) measureLoads(duration time.Duration) map[string]*modelResult {
	time.Sleep(duration)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	results := n.results
	n.results = map[string]*modelResult{}
	for _, result := range results {
		result.utilization /= duration.Seconds()
	}
	return results
}

func TestFloodTakesOnlySpareCapacity(t *testing.T) {
	var baseline time.Duration
	testModelNode(t, func(_ *testing.T, n *modelNode) {
		n.startOpenLoop("application", 100, 0.7, true)
		baseline = n.measureLoads(10 * time.Second)["application"].getP99()
	})
	for name, test := range map[string]struct {
		request                     Request
		isFloodFirst, isAtOtherNode bool
		// maxFactor bounds the growth of the p99, which is 35 without the Scheduler.
		maxFactor int
	}{
		"small requests":               {request: Request{Flow: NewFlow("greedy", "")}, maxFactor: 2},
		"flood that came first":        {request: Request{Flow: NewFlow("greedy", "")}, isFloodFirst: true, maxFactor: 6},
		"flood at another node":        {request: Request{Flow: NewFlow("greedy", "")}, isAtOtherNode: true, maxFactor: 4},
		"continuations":                {request: Request{Flow: NewFlow("greedy", ""), IsContinuation: true}, maxFactor: 6},
		"bulk work of the same caller": {request: Request{Flow: NewFlow("application", ""), Class: ClassBulk}, maxFactor: 2},
		"bulk work that came first":    {request: Request{Flow: NewFlow("greedy", ""), Class: ClassBulk}, isFloodFirst: true, maxFactor: 6},
		"transfers":                    {request: Request{Flow: NewFlow("greedy", ""), Class: ClassBulk, IsTransfer: true}, maxFactor: 2},
	} {
		testModelNode(t, func(_ *testing.T, n *modelNode) {
			starts := []func(){func() { n.startOpenLoop("application", 100, 0.7, true) }, func() { n.startFlood(test.request, 100) }}
			if test.isAtOtherNode {
				n.addFloodNode()
			}
			if test.isFloodFirst {
				slices.Reverse(starts)
			}
			for _, startLoad := range starts {
				startLoad()
				n.measureLoads(10 * time.Second)
			}
			results := n.measureLoads(10 * time.Second)
			others, flood := results["application"], results["flood"]
			t.Logf("%s: p99 is %v against %v; the flood has %.2f of the processor", name, others.getP99(), baseline, flood.utilization)
			if others.getP99() > time.Duration(test.maxFactor)*baseline || others.refusalCount > 0 || flood.utilization < 0.08 {
				t.Errorf("%s: expected at most %d times the p99, none of the %d refusals, and at least 0.08", name, test.maxFactor, others.refusalCount)
			}
		})
	}
}

func TestFloodFillsANodeThatOthersHardlyUse(t *testing.T) {
	for _, utilization := range []float64{0.01, 0.1} {
		testModelNode(t, func(t *testing.T, n *modelNode) {
			n.startOpenLoop("application", 100, utilization, true)
			n.measureLoads(5 * time.Second)
			n.startFlood(Request{Flow: NewFlow("greedy", "")}, 100)
			n.measureLoads(5 * time.Second)
			if flood := n.measureLoads(5 * time.Second)["flood"]; flood.utilization < 0.75 {
				t.Errorf("beside a load of %g the flood has %.2f of the processor, expected at least 0.75", utilization, flood.utilization)
			}
		})
	}
}

func TestLoadThatFitsIsNotDelayedForLong(t *testing.T) {
	testModelNode(t, func(t *testing.T, n *modelNode) {
		n.startOpenLoop("application", 100, 0.3, true)
		n.measureLoads(5 * time.Second)
		n.startOpenLoop("newcomer", 1, 0.4, true)
		if count := n.measureLoads(4 * time.Second)["newcomer"].refusalCount; count > 0 {
			t.Errorf("%d requests of the newcomer were refused", count)
		}
		for name, result := range n.measureLoads(10 * time.Second) {
			if result.getP99() > 15*modelRequestCost {
				t.Errorf("the p99 of %s is %v, expected at most %v", name, result.getP99(), 15*modelRequestCost)
			}
		}
	})
}

func TestImportIsNotDelayedForItsOwnSmallFiles(t *testing.T) {
	testModelNode(t, func(t *testing.T, n *modelNode) {
		n.startOpenLoop("import", 1, 0.3, false)
		n.measureLoads(3 * time.Second)
		n.startFlood(Request{Flow: NewFlow("import", ""), Class: ClassBulk}, 100)
		if flood := n.measureLoads(3 * time.Second)["flood"]; flood.utilization < 0.65 {
			t.Errorf("the large files have %.2f of the processor, expected at least 0.65", flood.utilization)
		}
	})
}

func TestOnlyRepeatableRequestsAreRefused(t *testing.T) {
	for _, isCostlyToRepeat := range []bool{false, true} {
		testModelNode(t, func(t *testing.T, n *modelNode) {
			n.startOpenLoop("application", 100, 0.7, true)
			n.measureLoads(3 * time.Second)
			n.startFlood(Request{Flow: NewFlow("greedy", ""), Class: ClassBulk, IsCostlyToRepeat: isCostlyToRepeat}, 2000)
			if flood := n.measureLoads(maxBulkDelay + time.Second)["flood"]; (flood.refusalCount == 0) != isCostlyToRepeat {
				t.Errorf("with IsCostlyToRepeat %t, %d requests were refused", isCostlyToRepeat, flood.refusalCount)
			}
		})
	}
}

func TestTransferThatFitsIdleProcessorsKeepsItsRate(t *testing.T) {
	// A part has the cost of 4 MiB, and the parts use 30% of the processor.
	const partCost, partInterval = 60 * time.Millisecond, 200 * time.Millisecond
	testModelNode(t, func(t *testing.T, n *modelNode) {
		n.startOpenLoop("application", 100, 0.07, true)
		n.measureLoads(5 * time.Second)
		request := Request{Flow: NewFlow("application", ""), Class: ClassBulk, MinCost: partCost, IsCostlyToRepeat: true, IsTransfer: true}
		n.tasks.Go(func() {
			for ; n.ctx.Err() == nil; time.Sleep(partInterval) {
				n.tasks.Go(func() { n.serveRequest("transfer", request, partCost) })
			}
		})
		if p99 := n.measureLoads(20 * time.Second)["transfer"].getP99(); p99 > 5*partCost {
			t.Errorf("the p99 of the parts is %v, expected at most %v", p99, 5*partCost)
		}
	})
}

func TestOnlyTransfersDivideIdleProcessors(t *testing.T) {
	table := shareTable{processorCount: 16, shares: map[shareKey]*share{}}
	for principal := range uint64(5) {
		table.addShare(&share{shareKey: shareKey{principal: principal, isBulk: true, isTransfer: principal > 0}, usage: periodUsage{isDelayed: true}})
	}
	table.finishPeriod(schedulerPeriod.Seconds())
	for key, s := range table.shares {
		expectedFloor := 0.5
		if key.isTransfer {
			expectedFloor = 2
		}
		if floor := table.computeFloor(s, table.sumOthers(s)); floor != expectedFloor {
			t.Errorf("the floor of %+v is %g, expected %g", key, floor, expectedFloor)
		}
	}
}

// startLargeCommits runs a closed loop of commits that each occupy the processor for applyDuration.
func (n *modelNode) startLargeCommits(callerCount int, applyDuration time.Duration) {
	const estimatedCost = 800 * time.Millisecond // That of 20,000 puts.
	request := Request{Flow: NewFlow("greedy", ""), Class: ClassBulk, MinCost: estimatedCost, IsCostlyToRepeat: true}
	for range callerCount {
		n.tasks.Go(func() {
			for n.ctx.Err() == nil {
				n.serveRequest("flood", request, applyDuration)
			}
		})
	}
}

func TestDelayedLargeCommitsDoNotStartTogether(t *testing.T) {
	const callerCount, applyDuration = 4, 50 * time.Millisecond
	testModelNode(t, func(t *testing.T, n *modelNode) {
		n.startOpenLoop("application", 100, 0.3, true)
		n.measureLoads(3 * time.Second)
		n.startLargeCommits(callerCount, applyDuration)
		results := n.measureLoads(4 * maxBulkDelay)
		if latency := slices.Max(results["application"].latencies); latency > applyDuration*3/2 {
			t.Errorf("a small request took %v, expected at most %v", latency, applyDuration*3/2)
		}
		if latency := slices.Max(results["flood"].latencies); latency > maxBulkDelay+2*applyDuration {
			t.Errorf("a large commit took %v, expected a delay of at most %v", latency, maxBulkDelay)
		}
	})
}

func TestFloodWithOverestimatedCostIsLimited(t *testing.T) {
	const maxP99 = 50 * time.Millisecond
	testModelNode(t, func(t *testing.T, n *modelNode) {
		n.startFlood(Request{Flow: NewFlow("greedy", ""), Class: ClassOther, MinCost: 10 * modelRequestCost}, 100)
		n.measureLoads(3 * time.Second)
		n.startOpenLoop("application", 100, 0.5, true)
		n.measureLoads(10 * time.Second)
		if p99 := n.measureLoads(10 * time.Second)["application"].getP99(); p99 > maxP99 {
			t.Errorf("the others' p99 is %v, expected at most %v", p99, maxP99)
		}
	})
}
