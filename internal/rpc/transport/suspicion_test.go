package transport

import (
	"testing"
	"time"
)

func TestSuspicionEndsWithAnAnswerAndAdaptsToTheLink(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for index, step := range []struct {
			sendDelay        time.Duration
			expectsSuspicion bool
		}{
			{0, false},
			{60 * time.Millisecond, false},
			// An answer after a fault does not raise the timeout.
			{time.Second, true},
			{200 * time.Millisecond, true},
			{200 * time.Millisecond, false},
		} {
			f.network.SetSendDelay(serverAddress, step.sendDelay)
			ctx, cancel := f.peer.WithSuspicionTimeout(t.Context(), 2*time.Second, 2*time.Second)
			err := callEcho(ctx, f.peer, nil)
			if cancel(); (err != nil) != step.expectsSuspicion || f.peer.IsSuspected() != step.expectsSuspicion {
				t.Errorf("step %d, %+v: the call returned %v, and IsSuspected %v", index, step, err, f.peer.IsSuspected())
			}
			if time.Sleep(2 * step.sendDelay); f.peer.IsSuspected() {
				t.Errorf("step %d: the peer is suspected after its answer", index)
			}
		}
	})
}
