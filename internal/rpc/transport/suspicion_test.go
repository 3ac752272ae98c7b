package transport

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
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
			var isSuspected atomic.Bool
			ctx, cancel := context.WithCancel(t.Context())
			watch := f.peer.WatchSilence(ctx)
			go func() {
				for lifetime.Sleep(ctx, time.Millisecond) && !isSuspected.Load() {
					isSuspected.Store(f.peer.IsSuspected())
				}
			}()
			requireNoError(t, callEcho(ctx, f.peer, nil))
			watch.Stop()
			if cancel(); isSuspected.Load() != step.expectsSuspicion {
				t.Errorf("step %d, %+v: isSuspected is %v", index, step, isSuspected.Load())
			}
			if time.Sleep(step.sendDelay); f.peer.IsSuspected() {
				t.Errorf("step %d: the peer is suspected after its answer", index)
			}
			// The link delivers in order, so pongs that were sent with this sendDelay would delay the next step's answer.
			time.Sleep(step.sendDelay)
		}
	})
}

func TestOnlyDelaysOfTwoPeersAreShared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared sharedPingDelay
		var first, second suspicionState
		for index, step := range []struct {
			peer                  *suspicionState
			wait, delay, expected time.Duration
		}{
			{&first, 0, 200, 0},
			{&first, 0, 300, 0},
			{&second, 0, 100, 100},
			{&second, 0, 400, 300},
			{&first, sharedDelayLifetime, 200, 0},
		} {
			time.Sleep(step.wait)
			if shared.recordAnswer(step.peer, pingAnswer{time.Now(), step.delay}); shared.getDelay() != step.expected {
				t.Errorf("step %d: the shared delay is %v, expected %v", index, shared.getDelay(), step.expected)
			}
		}
	})
}

func TestAnswerToARepeatedPingKeepsTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var state suspicionState
		state.pingTime.Store(new(time.Now()))
		state.isRepeated.Store(true)
		time.Sleep(maxPingDelay)
		if state.recordReceive(&sharedPingDelay{}); state.getPingTimeout() != minPingTimeout {
			t.Errorf("the ping timeout after the end of a fault is %v, expected %v", state.getPingTimeout(), minPingTimeout)
		}
	})
}
