package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

const (
	maxActiveRequests = 256
	maxQueueDelay     = 500 * time.Millisecond
)

func fillQueue(t *testing.T, queue *Queue) (last Ticket) {
	for range maxActiveRequests {
		var err error
		if last, err = queue.WaitForAdmission(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	return last
}

func TestQueuedReadStartsWhenARequestEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &Queue{MaxActiveCount: maxActiveRequests, MaxDelay: maxQueueDelay}
		last := fillQueue(t, queue)
		result := make(chan error, 1)
		go func() {
			_, err := queue.WaitForAdmission(t.Context())
			result <- err
		}()
		synctest.Wait()
		if len(result) > 0 {
			t.Fatal("a read started above the limit")
		}
		queue.Release(last)
		synctest.Wait()
		if len(result) == 0 || <-result != nil {
			t.Fatal("the read did not start when capacity became free")
		}
	})
}

func TestStuckRequestsStopCounting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &Queue{MaxActiveCount: maxActiveRequests, MaxDelay: maxQueueDelay}
		fillQueue(t, queue)
		startedAt := time.Now()
		if _, err := queue.WaitForAdmission(t.Context()); err != nil || time.Since(startedAt) > 2*activityPeriod {
			t.Fatalf("the read waited %v and got %v", time.Since(startedAt), err)
		}
	})
}

func TestReadIsRefusedWhileCommitsSaturateTheGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &Queue{MaxActiveCount: maxActiveRequests, MaxDelay: maxQueueDelay}
		result := make(chan error, 1)
		fillQueue(t, queue)
		go func() {
			_, err := queue.WaitForAdmission(t.Context())
			result <- err
		}()
		for range 2 * maxQueueDelay / (activityPeriod / 2) {
			time.Sleep(activityPeriod / 2)
			for range maxActiveRequests {
				queue.AdmitAtOnce()
			}
		}
		if err := <-result; !errcode.Has(err, errcode.Overloaded) {
			t.Fatalf("the read got %v, expected overloaded", err)
		}
	})
}
