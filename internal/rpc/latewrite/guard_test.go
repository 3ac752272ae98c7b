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

func TestOnlyTheJournalAdvancesTheKnownVersionAfterAStall(t *testing.T) {
	const long, short = 2 * time.Second, 900 * time.Millisecond
	const arrivalVersion, journalVersion, sampledVersion, snapshot = 1, 2, 3, 4
	for name, test := range map[string]struct {
		delays   []time.Duration
		expected uint64
	}{
		"steady transfer":  {[]time.Duration{short, short, short}, snapshot},
		"late last bytes":  {[]time.Duration{short, long}, arrivalVersion},
		"buffered bytes":   {[]time.Duration{long, 0, 0, 0, 0}, arrivalVersion},
		"resumed transfer": {[]time.Duration{long, short, short, short, short}, arrivalVersion},
		"long transfer":    {[]time.Duration{long, long, long, long}, journalVersion},
	} {
		synctest.Test(t, func(t *testing.T) {
			guard := latewrite.NewGuard(nil, time.Second, time.Now(), arrivalVersion)
			reader := &latewrite.Reader{
				Guard: guard, Source: &delayedSource{test.delays},
				GetVersion:   func() uint64 { return sampledVersion },
				CheckJournal: func() { guard.ConfirmVersion(journalVersion) },
			}
			for range test.delays {
				_, _ = reader.Read(make([]byte, 1))
			}
			if err := guard.CheckAttempt(t.Context(), snapshot); err != nil || guard.GetKnownVersion() != test.expected {
				t.Errorf("%s: the known version is %d with error %v, expected %d", name, guard.GetKnownVersion(), err, test.expected)
			}
		})
	}
}

func TestQueuedWriteReplacesOnlyEarlierArrivals(t *testing.T) {
	for age, expected := range map[time.Duration]uint64{0: 5, 2 * time.Second: 1} {
		synctest.Test(t, func(t *testing.T) {
			var locks latewrite.KeyLocks
			unlock, _ := locks.LockKey(t.Context(), "key", latewrite.NewGuard(nil, time.Second, time.Now(), 1), time.Hour)
			time.AfterFunc(3*time.Second, func() { unlock(5, nil) })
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
