package builder

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRebuildIsPacedOnlyWhileTheClusterIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newIdleLineage()
		l.progress.isActive, l.host.rebuildLimiter = true, newRebuildLimiter(2)
		measureDelay := func() time.Duration {
			startTime := time.Now()
			l.paceRebuild(t.Context(), maxPacedDocumentCount*documentCost+100*time.Millisecond)
			return time.Since(startTime).Round(time.Millisecond)
		}
		l.host.timeline.recordVersion(10_000, time.Now())
		time.Sleep(time.Minute)
		idleDelay := measureDelay()
		l.host.timeline.recordVersion(20_000, time.Now())
		if busyDelay := measureDelay(); idleDelay != 0 || busyDelay != 800*time.Millisecond {
			t.Errorf("the delays are %v and %v, expected 0 when idle and 800ms when busy", idleDelay, busyDelay)
		}
	})
}
