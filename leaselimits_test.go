package quire_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	orderinglease "github.com/palisade-docs/quire/internal/ordering/lease"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// abortAllCommits answers each commit with a conflict, and grants each lease after leaseWait. It returns the count of the commits.
func abortAllCommits(mock *mockCluster, leaseWait time.Duration) *atomic.Uint32 {
	var commitCount atomic.Uint32
	mock.setInterceptor(func(_ context.Context, call mockCall, serve func() (any, error)) (any, error) {
		switch call.method {
		case "TakeTurn":
			time.Sleep(leaseWait)
			return &quirev1.TakeTurnResponse{}, nil
		case "Commit":
			commitCount.Add(1)
			return &quirev1.CommitResponse{Outcome: &quirev1.Outcome{Reason: quire.ReasonConflict}, ConflictKey: "source/a", Lease: []byte{1}}, nil
		}
		return serve()
	})
	return &commitCount
}

func TestQueuedAttemptsOfAMoveAreBounded(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		ctx, cancel := context.WithCancel(t.Context())
		defer time.AfterFunc(time.Hour, cancel).Stop()
		commitCount := abortAllCommits(mock, 9*time.Second)
		_, err := client.MovePrefix(ctx, "source/", "archive/")
		requireError(t, err, quire.ErrConflict)
		requireEqual(t, "commit count", commitCount.Load(), 16)
	})
}

func TestErrorOfTransactionAboveTheLongestLeaseNamesTheCause(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		const functionDuration = orderinglease.MaxHold + time.Second
		abortAllCommits(mock, 0)
		for _, testCase := range []struct {
			options             []quire.TransactOption
			returnsContextError bool
			expected            error
		}{
			{expected: context.DeadlineExceeded},
			{returnsContextError: true, expected: context.DeadlineExceeded},
			{options: []quire.TransactOption{quire.LimitRetriesToTimeout()}, expected: quire.ErrConflict},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 7*functionDuration/2)
			_, err := client.Transact(ctx, func(tx *quire.Tx) error {
				if !lifetime.Sleep(ctx, functionDuration) && testCase.returnsContextError {
					return ctx.Err()
				}
				tx.DeletePrefix("source/")
				return nil
			}, testCase.options...)
			if cancel(); !errors.Is(err, testCase.expected) || !strings.Contains(err.Error(), "a range lease lasts at most 30s") {
				t.Errorf("Transact returned %v, expected %v with the limit of a range lease", err, testCase.expected)
			}
		}
	})
}
