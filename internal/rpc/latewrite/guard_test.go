package latewrite_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/rpc/latewrite"
)

// delayedSource takes the next of its delays for each read.
type delayedSource struct{ delays []time.Duration }

func (s *delayedSource) Read(buffer []byte) (int, error) {
	time.Sleep(s.delays[0])
	s.delays = s.delays[1:]
	return len(buffer), nil
}

func TestOnlyACallerThatStillSendsEndsAStall(t *testing.T) {
	const long, short = 2 * time.Second, 900 * time.Millisecond
	for name, test := range map[string]struct {
		delays               []time.Duration
		isFromCaller, isLate bool
	}{
		"steady cluster":   {[]time.Duration{short, short, short}, false, false},
		"stalled cluster":  {[]time.Duration{long, short, short, short, short}, false, true},
		"late last bytes":  {[]time.Duration{short, long}, true, true},
		"buffered bytes":   {[]time.Duration{long, 0, 0, 0, 0}, true, true},
		"resumed transfer": {[]time.Duration{long, short, short, short, short}, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			guard := latewrite.NewGuard(nil, time.Second, time.Now(), 1)
			reader := &latewrite.Reader{Guard: guard, Source: &delayedSource{test.delays}, IsFromCaller: test.isFromCaller, GetVersion: func() uint64 { return 2 }}
			for range test.delays {
				_, _ = reader.Read(make([]byte, 1))
			}
			if err := guard.CheckAttempt(t.Context(), 3); err != nil || (guard.GetKnownVersion() == 1) != test.isLate {
				t.Errorf("%s: the known version is %d with error %v, expected isLate = %v", name, guard.GetKnownVersion(), err, test.isLate)
			}
		})
	}
}

func TestQueuedWriteReplacesOnlyEarlierArrivals(t *testing.T) {
	for age, expected := range map[time.Duration]uint64{0: 5, 2 * time.Second: 1} {
		synctest.Test(t, func(t *testing.T) {
			var locks latewrite.KeyLocks
			unlock, _ := locks.LockKey(t.Context(), "key", latewrite.NewGuard(nil, time.Second, time.Now(), 1), time.Hour)
			time.AfterFunc(3*time.Second, func() { unlock(5) })
			guard := latewrite.NewGuard(nil, time.Second, time.Now().Add(-age), 1)
			if _, err := locks.LockKey(t.Context(), "key", guard, time.Hour); err != nil {
				t.Fatal(err)
			}
			if guard.ObserveVersion(6); guard.GetKnownVersion() != expected {
				t.Errorf("the known version of a request that joined the queue at the age of %v is %d, expected %d", age, guard.GetKnownVersion(), expected)
			}
		})
	}
}
