package hedge

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func newHedger(delay time.Duration) *Hedger {
	hedger := new(Hedger)
	hedger.tail.nanoseconds.Store(int64(delay))
	return hedger
}

func TestRun(t *testing.T) {
	type behavior struct {
		latencyMs  int
		shouldFail bool
	}
	cases := []struct {
		name         string
		attempts     []behavior
		startTimesMs []int64
		endTimeMs    int64
		outcome      string
	}{
		{"first succeeds in time", []behavior{{9, false}, {1, false}}, []int64{0}, 9, "0"},
		{"delay starts the next", []behavior{{99, false}, {99, false}, {1, false}}, []int64{0, 10, 20}, 21, "2"},
		{"failure starts the next", []behavior{{3, true}, {99, false}, {1, false}}, []int64{0, 3, 13}, 14, "2"},
		{"slow first attempt wins", []behavior{{30, false}, {1, true}}, []int64{0, 10}, 30, "0"},
		{"hedge outlives the first", []behavior{{15, true}, {20, false}}, []int64{0, 10}, 30, "1"},
		{"all fail", []behavior{{15, true}, {1, true}}, []int64{0, 10}, 15, "error 0\nerror 1"},
		{"context ends", []behavior{{999, false}, {999, false}}, []int64{0, 10}, 500, "context deadline exceeded\ncontext deadline exceeded"},
		{"no candidates", nil, nil, 0, "unavailable: no candidate is available for the request"},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
				defer cancel()
				var mutex sync.Mutex
				var startTimesMs []int64
				startTime := time.Now()
				outcome, err := Run(ctx, newHedger(10*time.Millisecond), len(testCase.attempts), 0, func(ctx context.Context, index int) (string, error) {
					mutex.Lock()
					startTimesMs = append(startTimesMs, time.Since(startTime).Milliseconds())
					mutex.Unlock()
					select {
					case <-ctx.Done():
						return "", ctx.Err()
					case <-time.After(time.Duration(testCase.attempts[index].latencyMs) * time.Millisecond):
					}
					if testCase.attempts[index].shouldFail {
						return "", fmt.Errorf("error %d", index)
					}
					return fmt.Sprint(index), nil
				})
				if err != nil {
					outcome = err.Error()
				}
				endTimeMs := time.Since(startTime).Milliseconds()
				if outcome != testCase.outcome || endTimeMs != testCase.endTimeMs || !slices.Equal(startTimesMs, testCase.startTimesMs) {
					t.Fatalf("got outcome %q at %d ms with starts %v, expected %+v", outcome, endTimeMs, startTimesMs, testCase)
				}
			})
		})
	}
}
