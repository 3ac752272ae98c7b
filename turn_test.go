package quire_test

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestSlowClientCommitsOnAHotFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 5})
		cluster.Network.SetDelay(200*time.Microsecond, 100*time.Microsecond)
		client := cluster.Connect()
		var commitCount, attemptCount atomic.Int64
		addFile := func(thinkTime time.Duration) int {
			result, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
				listing, err := tx.List(t.Context(), "hot/")
				if err != nil {
					return err
				}
				time.Sleep(thinkTime)
				tx.Put("hot/"+strconv.Itoa(len(listing.Entries)), nil)
				return nil
			})
			if err != nil {
				t.Error(err)
			}
			commitCount.Add(1)
			attemptCount.Add(int64(result.Attempts))
			return result.Attempts
		}
		var isStopping atomic.Bool
		var clients sync.WaitGroup
		for range 16 {
			clients.Go(func() {
				for count := 0; !isStopping.Load() && count < 200; count++ {
					addFile(time.Millisecond)
				}
			})
		}
		slowAttemptCount := max(addFile(50*time.Millisecond), addFile(50*time.Millisecond), addFile(50*time.Millisecond))
		isStopping.Store(true)
		clients.Wait()

		listing, err := client.List(t.Context(), "hot/")
		requireNoError(t, err)
		requireEqual(t, "file count", int64(len(listing.Entries)), commitCount.Load())
		if slowAttemptCount > 5 || attemptCount.Load() > 4*commitCount.Load() {
			t.Errorf("the slow client needed %d attempts, and %d commits needed %d", slowAttemptCount, commitCount.Load(), attemptCount.Load())
		}
	})
}

func TestRecursiveWriteEndsItsRetriesAtTheTimeout(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		startTime := time.Now()
		mock.setInterceptor(func(_ context.Context, call mockCall, serve func() (any, error)) (any, error) {
			if call.method != "Commit" || time.Since(startTime) > 11*time.Second {
				return serve()
			}
			time.Sleep(100 * time.Millisecond)
			return &quirev1.CommitResponse{Outcome: &quirev1.Outcome{Reason: quire.ReasonConflict}, Contention: &quirev1.Contention{Name: "source/"}}, nil
		})
		_, err := client.MovePrefix(t.Context(), "source/", "archive/")
		requireError(t, err, quire.ErrConflict)
		startTime = time.Now()
		_, err = client.Transact(t.Context(), func(tx *quire.Tx) error { tx.DeletePrefix("source/"); return nil }, quire.LimitRetriesToTimeout())
		requireError(t, err, quire.ErrConflict)
	})
}

func TestTransactWaitsForAnOverloadUntilItsDeadline(t *testing.T) {
	const overloadDuration = 25 * time.Second
	for name, testCase := range map[string]struct {
		method  string
		refusal interceptor
	}{
		"turn":   {"Read", replyWith(&quirev1.ReadResponse{TurnRefusal: "the queue exceeds the deadline"})},
		"read":   {"Read", refuseWith(errcode.Overloaded)},
		"commit": {"Commit", refuseWith(errcode.Overloaded)},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
				startTime := time.Now()
				mock.setInterceptor(func(ctx context.Context, call mockCall, serve func() (any, error)) (any, error) {
					if call.method == testCase.method && time.Since(startTime) < overloadDuration {
						return testCase.refusal(ctx, call, serve)
					}
					return serve()
				})
				transactWithin := func(timeout time.Duration) error {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					defer cancel()
					_, err := client.Transact(ctx, func(tx *quire.Tx) error {
						_, err := tx.List(ctx, "hot/")
						tx.Put("hot/manifest", nil)
						return err
					})
					return err
				}
				requireError(t, transactWithin(15*time.Second), quire.ErrOverloaded)
				requireEqual(t, "duration of the failed call", time.Since(startTime), 15*time.Second)
				requireNoError(t, transactWithin(time.Minute))
			})
		})
	}
}

func TestWaitForTheFirstLeaseDoesNotCountTowardTheRetryTimeout(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		const conflictCount = 2
		commitCount := 0
		mock.setInterceptor(func(_ context.Context, call mockCall, serve func() (any, error)) (any, error) {
			switch call.method {
			case "TakeTurn":
				time.Sleep(11 * time.Second)
			case "Commit":
				if commitCount++; commitCount <= conflictCount {
					return &quirev1.CommitResponse{Outcome: &quirev1.Outcome{Reason: quire.ReasonConflict}, ConflictKey: "source/a", Lease: []byte{1}}, nil
				}
			}
			return serve()
		})
		_, err := client.DeletePrefix(t.Context(), "source/")
		requireNoError(t, err)
	})
}
