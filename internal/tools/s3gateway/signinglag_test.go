package s3gateway

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAGrowthOfItsLagMakesARequestLookDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lags signingLags
		for index, step := range []struct {
			host                      string
			pause, lag, expectedDelay time.Duration
		}{
			{"slow", 0, time.Minute, 0},
			{"exact", 0, 0, 0},
			{"slow", 0, time.Minute, 0},
			{"slow", lagGenerationDuration, time.Minute + time.Second, time.Second},
			{"exact", 0, time.Minute, time.Minute},
			{"exact", lagGenerationDuration, time.Minute, 0},
			{"shared", 0, -time.Minute, -time.Minute},
			{"shared", 0, 0, 0},
		} {
			time.Sleep(step.pause)
			if delay := lags.estimateDelay(senderID{"key", step.host}, step.lag); delay != step.expectedDelay {
				t.Errorf("step %d has a delay of %v, expected %v", index, delay, step.expectedDelay)
			}
		}
	})
}
