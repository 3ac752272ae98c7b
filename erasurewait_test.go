package quire_test

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire"
)

// Like a node of release 0.6.0, the mock lacks GetErasureStatus.
func TestWaitForErasureNamesTheReleaseOfAnOldNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := startMockCluster(t, 1).connectClient(t).WaitForErasure(t.Context(), nil)
		if !errors.Is(err, quire.ErrPreconditionFailed) || !strings.Contains(err.Error(), "upgrade every node") {
			t.Fatalf("the error is %v, expected precondition_failed with the upgrade step", err)
		}
	})
}
