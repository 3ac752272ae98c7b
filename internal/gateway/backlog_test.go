package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// With meanThinkTime, the turn slots of one processor admit about 320 transactions a second.
const meanThinkTime = 160 * time.Millisecond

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
	index := l.startedCount.Add(1)
	// The think times are spread evenly around meanThinkTime.
	folder, thinkTime := fmt.Sprintf("acme/%d/", index), meanThinkTime*time.Duration(1+index*37%99)/50
	l.callers.Go(func() {
		ctx, cancel := context.WithTimeout(l.fixture.Context(), timeout)
		defer cancel()
		if _, err := l.fixture.client.Transact(ctx, func(tx *quire.Tx) error {
			_, err := tx.List(ctx, folder)
			time.Sleep(thinkTime)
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
	const ratePerSecond, overloadSeconds, timeout, minCommitsPerSecond = 900, 5, 600 * time.Millisecond, 280
	runWithSaturatedLoad(t, func(load *saturatedLoad) {
		load.offerTransactions(ratePerSecond, overloadSeconds*time.Second, timeout)
		if commitCount := load.commitCount.Load(); commitCount < overloadSeconds*minCommitsPerSecond {
			t.Errorf("%d transactions committed in %d s, expected at least %d a second", commitCount, overloadSeconds, minCommitsPerSecond)
		}
	})
}

// Refusals take no simulated time. On a real node they take the processors from the admitted transactions.
func TestKnownIssueClientSendsItsWholeExcessToASaturatedHome(t *testing.T) {
	knownissue.ExpectFailure(t, "first reads for each commit")
	const ratePerSecond, timeout, maxReadsPerCommit = 3000, 600 * time.Millisecond, 3
	runWithSaturatedLoad(t, func(load *saturatedLoad) {
		var readCount atomic.Int64
		load.fixture.cluster.Network.SetTap(func(from, _ string, _ uint64, data []byte) {
			if from == testcluster.ClientAddress && !bytes.Contains(data, []byte("manifest")) {
				readCount.Add(int64(bytes.Count(data, []byte("acme/"))))
			}
		})
		load.offerTransactions(ratePerSecond, 2*time.Second, timeout)
		if ratio := readCount.Load() / max(load.commitCount.Load(), 1); ratio > maxReadsPerCommit {
			t.Errorf("the client sent %d first reads for each commit, expected at most %d", ratio, maxReadsPerCommit)
		}
	})
}
