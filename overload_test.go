package quire_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// runConcurrently returns the time that callCount concurrent calls take.
func runConcurrently(callCount int, call func(index int)) time.Duration {
	startTime := time.Now()
	var callers sync.WaitGroup
	for index := range callCount {
		callers.Go(func() { call(index) })
	}
	callers.Wait()
	return time.Since(startTime)
}

// lowerTransactionLimit refuses the first send of each commit, which leaves the limit of client at its minimum.
func lowerTransactionLimit(t *testing.T, mock *mockCluster, client *quire.Client) {
	var seenIDs sync.Map
	mock.setInterceptor(func(ctx context.Context, call mockCall, serve func() (any, error)) (any, error) {
		if commit, isCommit := call.request.(*quirev1.CommitRequest); isCommit {
			if _, isRepeated := seenIDs.LoadOrStore(commit.Id, true); !isRepeated {
				return refuseWith(errcode.Overloaded)(ctx, call, serve)
			}
		}
		return serve()
	})
	for range 4 {
		runConcurrently(8, func(index int) {
			if _, err := client.Put(t.Context(), fmt.Sprint("acme/", index), nil); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(100 * time.Millisecond)
	}
}

func TestTransactionsWithoutCommitsRecoverTheLimitAfterAnOverload(t *testing.T) {
	const callCount, readDuration = 2000, 20 * time.Millisecond
	for name, testCase := range map[string]struct {
		finishFunction func(startedCalls *sync.WaitGroup)
		maxDuration    time.Duration
	}{
		"fast functions":         {func(*sync.WaitGroup) {}, time.Second},
		"slow functions":         {func(*sync.WaitGroup) { time.Sleep(time.Second) }, 2 * time.Second},
		"waiting for each other": {func(startedCalls *sync.WaitGroup) { startedCalls.Done(); startedCalls.Wait() }, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
				lowerTransactionLimit(t, mock, client)
				mock.setInterceptor(func(_ context.Context, _ mockCall, serve func() (any, error)) (any, error) {
					time.Sleep(readDuration)
					return serve()
				})
				startedCalls := new(sync.WaitGroup)
				startedCalls.Add(callCount)
				duration := runConcurrently(callCount, func(int) {
					if _, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
						defer testCase.finishFunction(startedCalls)
						_, err := tx.Read(t.Context(), quire.Reads{Gets: []string{"acme/a"}})
						return err
					}); err != nil {
						t.Error(err)
					}
				})
				if duration > testCase.maxDuration {
					t.Errorf("%d read-only transactions took %v, expected at most %v", callCount, duration, testCase.maxDuration)
				}
			})
		})
	}
}

func TestStalledReadsDoNotRaiseTheTransactionLimit(t *testing.T) {
	const stallDuration, maxStartedCount = 2 * time.Second, 200
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		lowerTransactionLimit(t, mock, client)
		mock.setInterceptor(stallCall)
		ctx, cancel := context.WithCancel(t.Context())
		defer time.AfterFunc(stallDuration, cancel).Stop()
		var startedCount atomic.Int64
		runConcurrently(2000, func(int) {
			_, _ = client.Transact(ctx, func(tx *quire.Tx) error {
				if ctx.Err() == nil {
					startedCount.Add(1)
				}
				_, err := tx.Get(ctx, "acme/a")
				return err
			})
		})
		if count := startedCount.Load(); count > maxStartedCount {
			t.Errorf("%d transactions started during a stall of %v, expected at most %d", count, stallDuration, maxStartedCount)
		}
	})
}

func TestKnownIssueWaitForAdmissionExceedsTheTimeout(t *testing.T) {
	knownissue.ExpectFailure(t, "calls without a deadline took")
	const callCount, maxDuration = 10_000, 12 * time.Second
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		mock.setInterceptor(stallCall)
		if duration := runConcurrently(callCount, func(index int) { _, _ = client.Put(t.Context(), fmt.Sprint("acme/", index), nil) }); duration > maxDuration {
			t.Errorf("%d calls without a deadline took %v, expected at most %v with the default Timeout", callCount, duration, maxDuration)
		}
	})
}
