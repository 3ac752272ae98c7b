package collector

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

// fakeLog accepts every command, as the log does for a version in the read window. pausedMs is log time that the node has missed.
type fakeLog struct {
	startTime  time.Time
	pausedMs   atomic.Uint64
	hasRemoval bool
}

func (l *fakeLog) ApplyCommand(_ context.Context, command *certifierpb.Command) error {
	l.hasRemoval = l.hasRemoval || command.GetRemovePin() != nil
	return nil
}

func (l *fakeLog) ReadLogPosition(context.Context) (keyspace.Version, uint64, error) {
	return 1, uint64(time.Since(l.startTime).Milliseconds()) + l.pausedMs.Load(), nil
}

func TestMarksCountOnlyIfThePinHasExistedThroughout(t *testing.T) {
	const scanDuration, pauseMs = 100 * time.Second, 160_000
	for name, testCase := range map[string]struct{ pauseTime, deposalTime time.Duration }{
		"no fault":                     {pauseTime: time.Hour, deposalTime: time.Hour},
		"pause before the pin":         {deposalTime: time.Hour},
		"pause during the scan":        {pauseTime: scanDuration / 2, deposalTime: time.Hour},
		"pause after the last renewal": {pauseTime: scanDuration - time.Second/2, deposalTime: time.Hour},
		"another leader in between":    {pauseTime: time.Hour, deposalTime: 20 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			log := &fakeLog{startTime: time.Now()}
			defer time.AfterFunc(testCase.pauseTime, func() { log.pausedMs.Store(pauseMs) }).Stop()
			synctest.Wait()
			isLeader := func() bool { return (time.Since(log.startTime) - testCase.deposalTime).Abs() > 2*time.Second }
			c := &cycle{Collector: &Collector{config: Config{IsLeader: isLeader}}, log: log, marks: &topologypb.Watermarks{}}
			err := c.runPinned(t.Context(), func(ctx context.Context) error {
				lifetime.Sleep(ctx, scanDuration)
				return nil
			})
			if isValid := name == "no fault"; (err == nil) != isValid || log.hasRemoval != isValid {
				t.Errorf("%s: the scan returned error %v, and hasRemoval is %t", name, err, log.hasRemoval)
			}
		})
	}
}
