package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestWaitsForLocksDoNotExhaustTheRetryTimeout(t *testing.T) {
	moveCount := 500
	if testing.Short() {
		moveCount = 5
	}
	checkMovesBesideSlowWorkers(t, 4, 3, moveCount)
}

func checkMovesBesideSlowWorkers(t *testing.T, folderCount, workersPerFolder, moveCount int) {
	runWithOptions(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		for range workersPerFolder { // The workers of one folder abort each other, which raises their priority.
			defer f.startSlowWorkers(make([]atomic.Int64, folderCount), 6*time.Second).Stop()
		}
		for number := range moveCount {
			ctx, cancel := context.WithTimeout(f.Context(), 5*time.Minute)
			_, err := f.client.Transact(ctx, func(tx *quire.Tx) error {
				tx.MovePrefix("acme/", fmt.Sprint("archive/", number, "/"))
				tx.Put("acme/a", nil)
				return nil
			}, quire.LimitRetriesToTimeout())
			if cancel(); err != nil {
				f.Fatalf("move %d returned %v, expected a commit", number, err)
			}
			time.Sleep(300 * time.Millisecond)
		}
	})
}

func TestErrorOfTransactionAboveTheLockHoldNamesTheCause(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		const functionDuration = turn.MaxLockHold + time.Second
		for _, testCase := range []struct {
			options             []quire.TransactOption
			returnsContextError bool
			expected            error
		}{
			{expected: context.DeadlineExceeded},
			{returnsContextError: true, expected: context.DeadlineExceeded},
			{options: []quire.TransactOption{quire.LimitRetriesToTimeout()}, expected: quire.ErrConflict},
		} {
			ctx, cancel := context.WithTimeout(f.Context(), 7*functionDuration/2)
			_, err := f.client.Transact(ctx, func(tx *quire.Tx) error {
				_, listErr := tx.List(ctx, "acme/", quire.Recursive())
				_, putErr := f.client.Put(ctx, "acme/inbox/a", nil)
				if !lifetime.Sleep(ctx, functionDuration) && testCase.returnsContextError {
					return ctx.Err()
				}
				tx.Put("acme/manifest", nil)
				return errors.Join(listErr, putErr)
			}, testCase.options...)
			if cancel(); !errors.Is(err, testCase.expected) || !strings.Contains(err.Error(), "a prefix lock lasts at most 8s") {
				f.Errorf("Transact returned %v, expected %v with the limit of a prefix lock", err, testCase.expected)
			}
		}
	})
}
