package quire_test

import (
	"context"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
)

func TestSearchBacksOffFromAnOverloadedPartition(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		searchDuringOverload := func(overloadDuration, timeout time.Duration) error {
			startTime := time.Now()
			mock.takeCalls()
			mock.setInterceptor(func(_ context.Context, call mockCall, serve func() (any, error)) (any, error) {
				if call.method == "Search" && time.Since(startTime) < overloadDuration {
					return nil, &errcode.Error{Code: errcode.Overloaded, IsLasting: true, Message: "scripted failure"}
				}
				return serve()
			})
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err := client.Search(ctx, quire.MatchText("word"))
			return err
		}
		requireError(t, searchDuringOverload(time.Hour, 200*time.Millisecond), quire.ErrOverloaded)
		requireEqual(t, "requests within 200 ms", len(mock.takeCalls()), 1)
		requireError(t, searchDuringOverload(time.Hour, time.Minute), quire.ErrOverloaded)
		requireEqual(t, "requests within Config.Timeout", len(mock.takeCalls()), 5)
		requireNoError(t, searchDuringOverload(time.Second, time.Minute))
	})
}
