package transport

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestTransferTimeoutIsExtendedOnlyWhileBytesArrive(t *testing.T) {
	const timeout, maxTimeout = 10 * time.Second, time.Minute
	// The link carries 10 KiB/s. A size of 0 stands for a stalled handler, and a duration of 0 for success.
	for responseKiB, expectedDuration := range map[int]time.Duration{0: timeout, 300: 0, 900: maxTimeout} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			customMethod.Handle(f.server, func(ctx context.Context, request *testMessage) (*testMessage, error) {
				if responseKiB == 0 {
					return blockUntilCanceled(ctx, request)
				}
				return &testMessage{Data: make([]byte, responseKiB<<10)}, nil
			})
			startTime := time.Now()
			ctx, cancel := WithTransferTimeout(t.Context(), timeout, maxTimeout)
			defer cancel()
			_, err := customMethod.Call(ctx, f.newThrottledPeer(t), &testMessage{})
			if duration := time.Since(startTime); expectedDuration == 0 {
				requireNoError(t, err)
			} else if duration != expectedDuration || !errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
				t.Errorf("a call for %d KiB returned error %v after %v, expected a timeout after %v", responseKiB, err, duration, expectedDuration)
			}
		})
	}
}
