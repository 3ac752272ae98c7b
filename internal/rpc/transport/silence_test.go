package transport

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

func TestSilenceTimeoutDistinguishesBusyFromSilentPeers(t *testing.T) {
	const maxSilence, timeout = 80 * time.Millisecond, time.Second
	for isAnswering, expected := range map[bool]time.Duration{false: maxSilence, true: timeout} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			requireNoError(t, callEcho(t.Context(), f.peer, nil))
			startTime := time.Now()
			ctx, cancel := f.peer.WithSilenceTimeout(t.Context(), maxSilence, timeout)
			defer cancel()
			for lifetime.Sleep(ctx, maxSilence/2) {
				if isAnswering {
					requireNoError(t, callEcho(t.Context(), f.peer, nil))
				}
			}
			if elapsed := time.Since(startTime); elapsed != expected {
				t.Errorf("with isAnswering=%v the context ended after %v, expected %v", isAnswering, elapsed, expected)
			}
		})
	}
}
