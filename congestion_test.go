package quire_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func updateManifestWithin(ctx context.Context, client *quire.Client, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := client.Transact(ctx, func(tx *quire.Tx) error {
		_, err := tx.List(ctx, "hot/")
		tx.Put("hot/manifest", nil)
		return err
	})
	return err
}

func stallCall(ctx context.Context, _ mockCall, _ func() (any, error)) (any, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestTransactRetriesTimeoutsUntilItsDeadline(t *testing.T) {
	const overloadDuration, firstTimeout = 50 * time.Second, 25 * time.Second
	for name, testCase := range map[string]struct {
		method   string
		failure  interceptor
		expected error
	}{
		"refused read":       {"Read", refuseWith(errcode.Unavailable), quire.ErrUnavailable},
		"unanswered read":    {"Read", stallCall, quire.ErrUnavailable},
		"refused commit":     {"Commit", refuseWith(errcode.Unavailable), quire.ErrUnavailable},
		"unconfirmed commit": {"Commit", refuseWith(errcode.OutcomeUnknown), quire.ErrOutcomeUnknown},
		"unanswered commit":  {"Commit", stallCall, quire.ErrOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
				startTime := time.Now()
				mock.setInterceptor(func(ctx context.Context, call mockCall, serve func() (any, error)) (any, error) {
					if call.method == testCase.method && time.Since(startTime) < overloadDuration {
						return testCase.failure(ctx, call, serve)
					}
					return serve()
				})
				err := updateManifestWithin(t.Context(), client, firstTimeout)
				requireError(t, err, testCase.expected)
				requireError(t, err, context.DeadlineExceeded)
				requireNoError(t, updateManifestWithin(t.Context(), client, time.Minute))
			})
		})
	}
}

func TestTransactWithADeadlineFailsEarlyInAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		client := cluster.Connect()
		cluster.Kill(2)
		for index, maxDuration := range []time.Duration{5 * time.Second, 11 * time.Second} {
			cluster.Kill(index)
			time.Sleep(12 * time.Second)
			startTime := time.Now()
			requireError(t, updateManifestWithin(t.Context(), client, time.Minute), quire.ErrUnavailable)
			if elapsed := time.Since(startTime); elapsed > maxDuration {
				t.Errorf("with %d running nodes, Transact took %v of simulated time, expected at most %v", 1-index, elapsed, maxDuration)
			}
		}
	})
}

func TestRetriesAfterTimeoutsAreLimitedForEachClient(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		const callCount = 600
		mock.setInterceptor(stallCall)
		ctx, cancel := context.WithTimeout(t.Context(), 13*time.Second)
		defer cancel()
		var attemptCount atomic.Int64
		var callers sync.WaitGroup
		for range callCount {
			callers.Go(func() {
				_, _ = client.Transact(ctx, func(tx *quire.Tx) error {
					attemptCount.Add(1)
					_, err := tx.Stat(ctx, "key")
					return err
				})
			})
		}
		callers.Wait()
		if retryCount := attemptCount.Load() - callCount; retryCount == 0 || retryCount > callCount/2 {
			t.Errorf("%d of %d transactions were retried at once, expected 1 to %d", retryCount, callCount, callCount/2)
		}
	})
}
