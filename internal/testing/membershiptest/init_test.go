package membershiptest

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// runAfterInterruptedInit leaves node 0 with the initial map, and the other two restarted without an identity.
func runAfterInterruptedInit(t *testing.T, test func(*testing.T, *fixture)) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		for index := range 3 {
			f.WipeDisk(index)
		}
		f.restartNodes(0, 1, 2)
		_, err := quire.InitCluster(t.Context(), f.GetClientConfig(), quire.InitOptions{})
		f.requireNoError(err)
		f.CutPower(0, 1, 2)
		f.WipeDisk(1)
		f.WipeDisk(2)
		f.restartNodes(0, 1, 2)
		time.Sleep(time.Second)
		test(t, f)
	})
}

func TestRepeatedInitNamesTheStepAfterAnInterruption(t *testing.T) {
	runAfterInterruptedInit(t, func(t *testing.T, f *fixture) {
		_, err := quire.InitCluster(t.Context(), f.GetClientConfig(), quire.InitOptions{})
		if !errors.Is(err, quire.ErrAlreadyExists) || !strings.Contains(err.Error(), "empty their data directories") {
			t.Errorf("InitCluster returned %v, expected already_exists with the next step", err)
		}
	})
}

func TestKnownIssueInterruptedInitLeavesNoLeader(t *testing.T) {
	knownissue.ExpectFailure(t, "cannot reach a leader")
	runAfterInterruptedInit(t, func(_ *testing.T, f *fixture) { f.requireCommit(f.Connect(0)) })
}
