package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestBacklogOfLargeWorkDoesNotDelayAnotherFlow(t *testing.T) {
	for _, principalName := range []string{"busy", "other"} {
		synctest.Test(t, func(t *testing.T) {
			queue := NewOrderedQueue(&Queue{Name: "test bytes", Capacity: 1000, MaxDelay: time.Second})
			var backlog sync.WaitGroup
			defer backlog.Wait()
			for range 4 {
				backlog.Go(func() {
					ticket, _ := queue.WaitForAdmission(t.Context(), NewFlow("busy", "acme/"), 500)
					time.Sleep(400 * time.Millisecond)
					queue.Release(ticket)
				})
				synctest.Wait()
			}
			startTime := time.Now()
			ticket, err := queue.WaitForAdmission(t.Context(), NewFlow(principalName, "zeta/"), 100)
			if queue.Release(ticket); err != nil || time.Since(startTime) > 0 {
				t.Errorf("principal %q got error %v after %v, expected admission without a wait", principalName, err, time.Since(startTime))
			}
		})
	}
}
