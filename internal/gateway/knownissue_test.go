package gateway_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestKnownIssueTransactionAboveTheLockHoldLosesEveryConflict(t *testing.T) {
	knownissue.ExpectFailure(t, "no slow transaction committed")
	runWithOptions(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		const functionDuration = turn.MaxLockHold + time.Second
		commitCounts := make([]atomic.Int64, 1)
		defer f.startSlowWorkers(commitCounts, functionDuration).Stop()
		if time.Sleep(20 * functionDuration); commitCounts[0].Load() == 0 {
			f.Errorf("no slow transaction committed with a function of %v", functionDuration)
		}
	})
}

func TestKnownIssueMoveBehindManyLockHoldersExhaustsItsAttempts(t *testing.T) {
	knownissue.ExpectFailure(t, "attempts committed within the timeout")
	// The move commits in about one of eight runs.
	for range 5 {
		checkMovesBesideSlowWorkers(t, 1, 24, 1)
	}
}
