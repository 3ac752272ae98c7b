package healtest

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
)

// The client also reaches the cut-off voter, which refuses a recovery because it sees no majority.
func TestCutOffVoterDoesNotDecideAForcedRecovery(t *testing.T) {
	t.Parallel()
	const cutOff, coordinator, other = 0, 1, 2
	for _, isCoordinatorKilled := range []bool{false, true} {
		t.Run(fmt.Sprintf("coordinator_killed=%v", isCoordinatorKilled), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := startUnrecorded(t, 3, 1)
				f.Partition([]int{cutOff}, []int{coordinator, other})
				f.Kill(coordinator)
				f.Restart(other)
				f.Restart(coordinator)
				time.Sleep(failoverTimeout)

				admin := f.Connect(cutOff, coordinator)
				var plan *quire.RecoveryPlan
				for attempt := 0; plan == nil || plan.Obstacle != ""; attempt++ {
					var err error
					if plan, err = admin.PlanRecovery(t.Context()); err != nil || attempt == 50 {
						t.Fatalf("attempt %d returned plan %+v and error %v", attempt, plan, err)
					}
				}
				var expected error
				var fault sync.WaitGroup
				defer fault.Wait()
				if isCoordinatorKilled {
					expected = quire.ErrOutcomeUnknown
					fault.Go(func() {
						time.Sleep(4 * time.Second)
						f.Kill(coordinator)
					})
				}
				if err := admin.ForceRecovery(t.Context(), plan, plan.SilentEndpoints...); !errors.Is(err, expected) {
					t.Fatalf("the forced recovery returned %v, expected %v", err, expected)
				}
				if !isCoordinatorKilled {
					f.putValues(f.Connect(other), "next")
				}
			})
		})
	}
}
