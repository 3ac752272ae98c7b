package quire_test

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestSideWithoutLeaderRefusesDefinitely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 5})
		client := cluster.Connect(0, 1)
		result, err := client.Put(t.Context(), "a", nil)
		requireNoError(t, err)
		cluster.Partition([]int{0, 1}, []int{2, 3, 4})
		time.Sleep(12 * time.Second)
		for index := range 10 {
			tx, startTime := client.Begin(quire.AtSnapshot(result.Version)), time.Now()
			if index%2 == 0 {
				tx = client.Begin()
			}
			tx.Put("b", nil)
			if _, err := tx.Commit(t.Context()); !errors.Is(err, quire.ErrUnavailable) || time.Since(startTime) > 5*time.Second {
				t.Fatalf("commit %d returned %v after %v, expected unavailable within 5s", index, err, time.Since(startTime))
			}
		}
		cluster.Heal()
		time.Sleep(time.Second)
		if _, err := client.Get(t.Context(), "b"); !errors.Is(err, quire.ErrNotFound) {
			t.Errorf("Get of the refused key returned %v, expected not_found", err)
		}
	})
}

func TestDefaultCallsOutlastAShortOutage(t *testing.T) {
	const outageDuration = 8 * time.Second
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		client := cluster.Connect()
		putText(t, client, "key", "old")
		cluster.Kill(1)
		cluster.Kill(2)
		var callers sync.WaitGroup
		for second := range int(outageDuration / time.Second) {
			callers.Go(func() {
				if _, err := client.Put(t.Context(), strconv.Itoa(second), nil); err != nil {
					t.Errorf("Put in second %d of the outage: %v", second, err)
				}
			})
			callers.Go(func() {
				if _, err := client.Stat(t.Context(), "key"); err != nil {
					t.Errorf("Stat in second %d of the outage: %v", second, err)
				}
			})
			time.Sleep(time.Second)
		}
		cluster.Restart(1)
		cluster.Restart(2)
		callers.Wait()
	})
}

func TestCostlyCommitIsNotCarriedToEveryNode(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		mock.setInterceptor(func(_ context.Context, call mockCall, serve func() (any, error)) (any, error) {
			mock.network.ResetConnections(mock.addresses[call.gatewayIndex])
			return serve()
		})
		tx := client.Begin(quire.AtSnapshot(mockSnapshot))
		for index := range 1001 {
			tx.Delete(strconv.Itoa(index))
		}
		_, err := tx.Commit(t.Context())
		requireError(t, err, quire.ErrOutcomeUnknown)
		requireEqual(t, "calls", formatMethods(mock.takeCalls()), "Commit Commit")
	})
}

func TestRetriesAfterOverloadShareABudget(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		const callCount = 2000
		mock.setInterceptor(refuseWith(errcode.Overloaded))
		var callers sync.WaitGroup
		for range callCount {
			callers.Go(func() {
				if _, err := client.Stat(t.Context(), "key"); !errors.Is(err, quire.ErrOverloaded) {
					t.Errorf("Stat returned %v, expected overloaded", err)
				}
			})
		}
		callers.Wait()
		if requestCount := len(mock.takeCalls()); requestCount > 2*callCount {
			t.Errorf("%d calls sent %d requests within their timeout", callCount, requestCount)
		}
	})
}
