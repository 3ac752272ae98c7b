//go:build !race

package limittest

import (
	"context"
	"errors"
	"flag"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

var (
	loadDuration = flag.Duration("load-duration", 500*time.Millisecond, "how long each load runs")
	loadPattern  = flag.String("loads", "", "regular expression that selects loads by name")
	nodeCount    = flag.Int("node-count", 1, "number of nodes")
)

const (
	retryDelay    = 10 * time.Millisecond
	probeInterval = 10 * time.Millisecond
)

func describeResult(err error) string {
	if err == nil {
		return "ok"
	} else if failure, ok := errors.AsType[*quire.Error](err); ok {
		return string(failure.Code)
	} else if failure, ok := errors.AsType[*errcode.Error](err); ok {
		return string(failure.Code)
	} else if failure, ok := errors.AsType[*connect.Error](err); ok && failure.Meta().Get("Quire-Error-Code") != "" {
		return failure.Meta().Get("Quire-Error-Code")
	}
	// A server that refuses a body closes the connection while it is being sent.
	return "disconnected"
}

// runLoad counts the results of the requests that end before ctx does.
func runLoad(ctx context.Context, l load) map[string]int {
	var mutex sync.Mutex
	var callers sync.WaitGroup
	resultCounts := map[string]int{}
	for range l.callerCount {
		callers.Go(func() {
			for err := l.send(ctx); ctx.Err() == nil; err = l.send(ctx) {
				mutex.Lock()
				resultCounts[describeResult(err)]++
				mutex.Unlock()
				if err != nil {
					lifetime.Sleep(ctx, retryDelay)
				}
			}
		})
	}
	callers.Wait()
	return resultCounts
}

// probeInterfaces commits once, and reads on every interface. Only the Go client retries.
func (t *tenant) probeInterfaces(ctx context.Context) error {
	return errors.Join(
		discardResult(t.client.Put(ctx, t.bucket+"/small", []byte("body"))),
		discardResult(t.grpc.Read(ctx, &quirev1.ReadRequest{Gets: []*quirev1.Get{{Key: t.bucket + "/small"}}})),
		t.callObject(ctx, http.MethodGet, "/medium", nil, 0),
		t.callS3(ctx, http.MethodGet, "/medium", nil, 0),
	)
}

func TestOneTokenExhaustsNoProcessAndFailsNoNeighbor(t *testing.T) {
	if testing.Short() {
		t.Skip("the loads take half a minute and several GB of disk")
	}
	f := startFixture(t, *nodeCount)
	neighbor := f.newTenant("neighbor")
	f.requireNoError(discardResult(neighbor.client.Put(t.Context(), "neighbor/medium", generateBytes(1100<<10))))
	for _, l := range slices.Insert(f.prepareLoads(f.newTenant("heavy")), 0, load{name: "idle"}) {
		if !regexp.MustCompile(*loadPattern).MatchString(l.name) {
			continue
		}
		// A deadline would reach the servers, which then refuse the last requests.
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(*loadDuration, cancel)
		results := make(chan map[string]int, 1)
		go func() { results <- runLoad(ctx, l) }()
		var latencies []time.Duration
		for len(latencies) == 0 || lifetime.Sleep(ctx, probeInterval) {
			startTime := time.Now()
			if err := neighbor.probeInterfaces(t.Context()); err != nil {
				t.Errorf("%s: the neighbor got %v", l.name, err)
			}
			latencies = append(latencies, time.Since(startTime))
		}
		resultCounts, nodePeakMiB, s3PeakMiB := <-results, uint64(0), f.takePeakMiB(f.s3PID)
		for _, node := range f.cluster.GetNodes() {
			nodePeakMiB = max(nodePeakMiB, f.takePeakMiB(node.PID))
		}
		slices.Sort(latencies)
		t.Logf("%-31s peak MiB: node %4d, S3 %4d; neighbor ms: p50 %3d, p99 %4d; %v", l.name, nodePeakMiB, s3PeakMiB,
			latencies[len(latencies)/2].Milliseconds(), latencies[len(latencies)*99/100].Milliseconds(), resultCounts)
		if max(nodePeakMiB, s3PeakMiB) > memoryLimitMiB {
			t.Errorf("%s: a process exceeded its limit of %d MiB", l.name, memoryLimitMiB)
		}
		if l.isPastLimit && resultCounts["ok"] > 0 || resultCounts[string(errcode.Internal)]+resultCounts["500"] > 0 {
			t.Errorf("%s: the results are %v", l.name, resultCounts)
		}
	}
}
