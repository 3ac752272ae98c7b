package quire_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

func TestCallsLeaveAGatewayThatIsSlowButAnswers(t *testing.T) {
	const (
		gatewayCount   = 4
		callInterval   = 2 * time.Millisecond
		normalLatency  = 5 * time.Millisecond
		delayedLatency = 50 * time.Millisecond
	)
	operations := map[string]func(ctx context.Context, client *quire.Client, folder string) error{
		"read": func(ctx context.Context, client *quire.Client, folder string) error {
			_, err := client.List(ctx, folder)
			return err
		},
		"put": func(ctx context.Context, client *quire.Client, folder string) error {
			_, err := client.Put(ctx, folder+"key", nil)
			return err
		},
	}
	// A fault returns when the gateway serves a request, from its arrival and from when it serves the previous one.
	faults := map[string]func(arrival, previous time.Duration) time.Duration{
		"delayed": func(arrival, _ time.Duration) time.Duration { return arrival + 100*time.Millisecond },
		"saturated": func(arrival, previous time.Duration) time.Duration {
			return max(arrival, previous+2*gatewayCount*callInterval)
		},
		"paused": func(arrival, _ time.Duration) time.Duration {
			return max(arrival, arrival.Truncate(200*time.Millisecond)+100*time.Millisecond)
		},
	}
	for operationName, runOperation := range operations {
		for faultName, computeServiceTime := range faults {
			t.Run(operationName+"/"+faultName, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					mock := startMockCluster(t, 2*gatewayCount)
					mock.otherMemberCount = gatewayCount
					client, startTime := mock.connectClient(t), time.Now()
					var isFaulty atomic.Bool
					var serviceTime time.Duration
					mock.setInterceptor(func(ctx context.Context, call mockCall, serve func() (any, error)) (any, error) {
						latency := normalLatency
						if call.gatewayIndex == 0 && isFaulty.Load() {
							mock.mutex.Lock()
							serviceTime = computeServiceTime(time.Since(startTime), serviceTime)
							latency += serviceTime - time.Since(startTime)
							mock.mutex.Unlock()
						}
						lifetime.Sleep(ctx, latency)
						return serve()
					})
					runCalls := func(callCount int) (delayedCount int64, firstGatewayCount int) {
						var callers sync.WaitGroup
						var delayed atomic.Int64
						for number := range callCount {
							callers.Go(func() {
								callTime := time.Now()
								if err := runOperation(t.Context(), client, fmt.Sprint(number, "/")); err != nil {
									t.Error(err)
								} else if time.Since(callTime) > delayedLatency {
									delayed.Add(1)
								}
							})
							time.Sleep(callInterval)
						}
						callers.Wait()
						for _, call := range mock.takeCalls() {
							if call.gatewayIndex == 0 {
								firstGatewayCount++
							}
						}
						return delayed.Load(), firstGatewayCount
					}
					_, healthyCount := runCalls(200)
					isFaulty.Store(true)
					delayedCount, faultyCount := runCalls(1000)
					if t.Logf("%d of 1000 calls took over %v; the faulty gateway got %d requests", delayedCount, delayedLatency, faultyCount); delayedCount > 40 {
						t.Error("expected at most 40 such calls")
					}
					isFaulty.Store(false)
					time.Sleep(3 * time.Second)
					if _, recoveredCount := runCalls(200); recoveredCount < healthyCount*3/4 {
						t.Errorf("the recovered gateway got %d requests, expected about %d", recoveredCount, healthyCount)
					}
				})
			})
		}
	}
}
