package gateway_test

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// With backlogThinkTime, the turn slots of one processor admit about 300 transactions a second.
const backlogThinkTime = 160 * time.Millisecond

// saturatedLoad runs transactions on distinct folders of one tenant.
type saturatedLoad struct {
	fixture                   *fixture
	callers                   sync.WaitGroup
	startedCount, commitCount atomic.Int64
}

func runWithSaturatedLoad(t *testing.T, test func(*saturatedLoad)) {
	if testing.Short() {
		t.Skip("it runs thousands of transactions")
	}
	// The number of turn slots follows the processors.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	runWithOptions(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) { config.IsBusy = func() bool { return true } }}, func(f *fixture) {
		test(&saturatedLoad{fixture: f})
	})
}

func (l *saturatedLoad) startTransaction(timeout time.Duration) {
	folder := fmt.Sprintf("acme/%d/", l.startedCount.Add(1))
	l.callers.Go(func() {
		ctx, cancel := context.WithTimeout(l.fixture.Context(), timeout)
		defer cancel()
		if _, err := l.fixture.client.Transact(ctx, func(tx *quire.Tx) error {
			_, err := tx.List(ctx, folder)
			time.Sleep(backlogThinkTime)
			tx.Put(folder+"manifest", nil)
			return err
		}); err == nil {
			l.commitCount.Add(1)
		}
	})
}

// offerTransactions starts ratePerSecond transactions a second for duration, and waits for all.
func (l *saturatedLoad) offerTransactions(ratePerSecond int, duration, timeout time.Duration) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Second / time.Duration(ratePerSecond)) {
		l.startTransaction(timeout)
	}
	l.callers.Wait()
}

func TestBacklogOfAnOutageCommitsBeforeNewerTransactions(t *testing.T) {
	const ratePerSecond, outageSeconds, timeout = 250, 6, 10 * time.Second
	runWithSaturatedLoad(t, func(load *saturatedLoad) {
		for index := range outageSeconds * ratePerSecond {
			load.startTransaction(timeout - time.Duration(index)*time.Second/ratePerSecond)
		}
		load.offerTransactions(ratePerSecond, 8*time.Second, timeout)
		if failedCount := load.startedCount.Load() - load.commitCount.Load(); failedCount > 0 {
			t.Errorf("%d transactions failed, although the capacity exceeds the rate", failedCount)
		}
	})
}

// A caller's own queue leaves its transactions little time during an overload.
func TestOverloadWithShortDeadlinesKeepsItsCommitRate(t *testing.T) {
	const ratePerSecond, overloadSeconds, timeout, minCommitsPerSecond = 900, 5, 600 * time.Millisecond, 200
	runWithSaturatedLoad(t, func(load *saturatedLoad) {
		load.offerTransactions(ratePerSecond, overloadSeconds*time.Second, timeout)
		if commitCount := load.commitCount.Load(); commitCount < overloadSeconds*minCommitsPerSecond {
			t.Errorf("%d transactions committed in %d s, expected at least %d a second", commitCount, overloadSeconds, minCommitsPerSecond)
		}
	})
}
