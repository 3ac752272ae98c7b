package gateway_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestConcurrentResolvesShareLogEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		client := cluster.Connect(0)
		resolveID := func(index int) {
			if outcome, err := client.ResolveOutcome(t.Context(), fmt.Sprint("id-", index), 1); err != nil || outcome.Committed {
				t.Errorf("resolve %d gave %+v and error %v, expected an abort", index, outcome, err)
			}
		}
		resolveID(0)
		cluster.Network.SetDelay(2*time.Millisecond, 0)
		startTime := time.Now()
		var resolvers sync.WaitGroup
		for index := range 2000 {
			resolvers.Go(func() { resolveID(index) })
		}
		resolvers.Wait()
		if elapsed := time.Since(startTime); elapsed > 100*time.Millisecond {
			t.Errorf("2,000 resolves took %v of simulated time, expected a few round trips", elapsed)
		}
	})
}
