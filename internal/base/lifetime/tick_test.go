package lifetime

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLoopsConvergeOnTicksFromEveryOffset(t *testing.T) {
	const interval = 200 * time.Millisecond
	for offset := time.Duration(0); offset < interval; offset += time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			firstTick := time.Now()
			time.Sleep(offset)
			for callIndex := range 4 {
				startTime := time.Now()
				SleepUntilTick(t.Context(), interval)
				if elapsed := time.Since(startTime); elapsed < interval/2 || elapsed > interval {
					t.Errorf("offset %v: call %d took %v; expected %v to %v", offset, callIndex, elapsed, interval/2, interval)
				}
				if remainder := time.Since(firstTick) % interval; callIndex > 0 && remainder != 0 {
					t.Errorf("offset %v: call %d ended %v after a tick", offset, callIndex, remainder)
				}
			}
		})
	}
}
