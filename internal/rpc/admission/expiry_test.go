package admission

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestMinExpiryKeepsATicketCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, startTime := &Queue{Capacity: 1, HasExpiry: true, MinExpiry: 200 * time.Millisecond}, time.Now()
		for range 2 {
			if _, err := queue.WaitForAdmission(t.Context(), Flow{}, 1); err != nil {
				t.Fatal(err)
			}
		}
		if elapsed := time.Since(startTime); elapsed < queue.MinExpiry || elapsed > 2*queue.MinExpiry {
			t.Errorf("the second ticket took %v, expected one to two times %v", elapsed, queue.MinExpiry)
		}
	})
}
