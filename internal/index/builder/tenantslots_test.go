package builder

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestTenantLeavesOneSlotToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := newTenantSlots(2)
		for index, step := range []struct {
			tenant    string
			isGranted bool
		}{{"acme/", true}, {"acme/", false}, {"beta/", true}, {"zeta/", false}} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if err := slots.acquireSlot(ctx, step.tenant); (err == nil) != step.isGranted {
				t.Errorf("step %d: acquireSlot(%q) returned %v, expected isGranted %t", index, step.tenant, err, step.isGranted)
			}
			cancel()
		}
		slots.releaseSlot("acme/")
		if slots.releaseSlot("beta/"); len(slots.quotas) != 0 || len(slots.shared) != 0 {
			t.Errorf("%d quotas and %d slots remain, expected none", len(slots.quotas), len(slots.shared))
		}
	})
}
