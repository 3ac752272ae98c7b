package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/errcode"
)

func fillScheduler(t *testing.T, s *scheduler) (last ticket) {
	for range maxActiveRequests {
		var err error
		if last, err = s.beginRequest(true); err != nil {
			t.Fatal(err)
		}
	}
	return last
}

func TestQueuedReadStartsWhenARequestEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scheduler{}
		last := fillScheduler(t, s)
		result := make(chan error, 1)
		go func() {
			_, err := s.beginRequest(true)
			result <- err
		}()
		synctest.Wait()
		if len(result) > 0 {
			t.Fatal("a read started above the limit")
		}
		s.endRequest(last)
		synctest.Wait()
		if len(result) == 0 || <-result != nil {
			t.Fatal("the read did not start when capacity became free")
		}
	})
}

func TestStuckRequestsStopCounting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scheduler{}
		fillScheduler(t, s)
		startedAt := time.Now()
		if _, err := s.beginRequest(true); err != nil || time.Since(startedAt) > 2*activityPeriod {
			t.Fatalf("the read waited %v and got %v", time.Since(startedAt), err)
		}
	})
}

func TestReadIsRefusedWhileCommitsSaturateTheGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &scheduler{}
		result := make(chan error, 1)
		fillScheduler(t, s)
		go func() {
			_, err := s.beginRequest(true)
			result <- err
		}()
		for range 2 * maxQueueDelay / (activityPeriod / 2) {
			time.Sleep(activityPeriod / 2)
			for range maxActiveRequests {
				if _, err := s.beginRequest(false); err != nil {
					t.Fatalf("a commit was refused: %v", err)
				}
			}
		}
		if err := <-result; !errcode.Has(err, errcode.Overloaded) {
			t.Fatalf("the read got %v, expected overloaded", err)
		}
	})
}
