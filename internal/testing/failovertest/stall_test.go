package failovertest

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/tools/workload"
)

// A stall is shorter than the silence after which a peer is suspected, so only a hedge avoids it.
const stallDuration, stallInterval = 80 * time.Millisecond, 700 * time.Millisecond

func TestBriefStallsOfSingleNodesAreHedged(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes minutes under the race detector")
	}
	roles := slices.Concat(slices.Repeat([]string{placement.RoleVoter}, 3), slices.Repeat([]string{placement.RoleGateway}, 4), slices.Repeat([]string{placement.RoleStorage}, 3))
	for _, role := range []string{placement.RoleGateway, placement.RoleStorage} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, random := startLoadedClusterWithObjects(t, roles, 30_000), rand.New(rand.NewPCG(1, 0))
				ctx, cancel := context.WithCancel(t.Context())
				var stalls sync.WaitGroup
				stalls.Go(func() {
					for lifetime.Sleep(ctx, stallInterval) {
						endStall := silenceNode(c, slices.Index(roles, role)+random.IntN(3))
						time.Sleep(stallDuration)
						endStall()
					}
				})
				options := workload.GetDefaultRunOptions()
				options.Rate, options.Sleep, options.Warmup, options.Duration = 400, time.Sleep, 2*time.Second, 6*time.Second
				report, err := workload.Run(t.Context(), c.backend, options)
				cancel()
				if stalls.Wait(); err != nil || !report.AuditOK || report.FailedCount > 0 {
					t.Fatalf("the run returned %+v and error %v, expected a clean audit and no failure", report, err)
				}
				t.Logf("p50 %.1f ms, p99 %.1f ms, abort rate %.4f", report.P50, report.P99, report.AbortRate)
				if limitMs := workload.Milliseconds(stallDuration.Milliseconds() * 2 / 3); report.P99 > limitMs {
					t.Errorf("the p99 is %v ms, expected at most %v ms, two thirds of a stall", report.P99, limitMs)
				}
			})
		})
	}
}
