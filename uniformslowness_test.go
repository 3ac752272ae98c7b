package quire_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

func TestUniformSlownessCausesFewHedgesAndNoFailover(t *testing.T) {
	const commitGatewayCount, callCount = 3, 1000
	for _, interval := range []time.Duration{5 * time.Millisecond, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			mock, random := startMockCluster(t, 12), rand.New(rand.NewPCG(1, 0))
			mock.otherMemberCount = len(mock.addresses) - commitGatewayCount
			client := mock.connectClient(t)
			mock.setInterceptor(func(ctx context.Context, _ mockCall, serve func() (any, error)) (any, error) {
				mock.mutex.Lock()
				latency := time.Duration((0.3 + 0.4*random.ExpFloat64()) * float64(time.Second))
				mock.mutex.Unlock()
				lifetime.Sleep(ctx, latency)
				return serve()
			})
			sendReads := func(count int) []mockCall {
				var callers sync.WaitGroup
				for number := range count {
					callers.Go(func() {
						if _, err := client.List(t.Context(), fmt.Sprint(number, "/")); err != nil {
							t.Error(err)
						}
					})
					time.Sleep(interval)
				}
				callers.Wait()
				return mock.takeCalls()
			}
			sendReads(200)
			requests := sendReads(callCount)
			if t.Logf("%d calls, %v apart, sent %d requests", callCount, interval, len(requests)); len(requests) > callCount*105/100 {
				t.Error("expected at most 5% more requests than calls")
			}
			for _, request := range requests {
				if request.gatewayIndex >= commitGatewayCount {
					t.Fatalf("a request went to member %d, expected only commit gateways", request.gatewayIndex)
				}
			}
		})
	}
}
