package consensus

import (
	"slices"
	"testing"
	"time"
)

func TestHandoversBackOffWhileEveryLeaderIsSlow(t *testing.T) {
	budget, leaderID := handoverBudget{}, uint64(1)
	listHandoverSeconds := func(duration time.Duration, isLeaderSlow bool) (seconds []int) {
		for elapsed := time.Duration(0); elapsed < duration; elapsed += tickInterval {
			if budget.advanceTick(leaderID, isLeaderSlow); isLeaderSlow && budget.allowsHandover() {
				leaderID, seconds = leaderID%3+1, append(seconds, int(elapsed.Round(time.Second).Seconds()))
			}
		}
		return seconds
	}
	for range 2 {
		if actual, expected := listHandoverSeconds(10*time.Minute, true), []int{0, 20, 60, 140, 300}; !slices.Equal(actual, expected) {
			t.Errorf("the handovers are at seconds %v, expected %v", actual, expected)
		}
		listHandoverSeconds(time.Hour, false)
	}
}
