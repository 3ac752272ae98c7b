package s3gateway

import (
	"errors"
	"testing"
)

func TestSurvivorsAreFoundDuringTheRestoreOfAnotherPrefix(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		written, err := f.client.Put(f.Context(), "acme/key", nil)
		f.requireSuccess(nil, err)
		f.requireSuccess(f.client.BeginRestoreFence(f.Context(), "other/", "source"))
		survivors, err := f.newRequest().findSurvivors(&historyStart{firstVersion: written.Version + 1})
		if err != nil || len(survivors) == 0 {
			f.Fatalf("the survivors are %v (error %v), expected that of version %d", survivors, err, written.Version)
		}
	})
}

func TestErrorOfTheScanAsRootDoesNotReachTheCaller(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		f.cluster.Kill(0)
		if _, err := f.newRequest().findSurvivors(&historyStart{}); !errors.Is(err, errSurvivorsUnavailable) {
			f.Fatalf("findSurvivors returned %v, expected errSurvivorsUnavailable", err)
		}
	})
}
