package indextest

import (
	"testing"

	"github.com/palisade-docs/quire/internal/testing/scenario"
)

func TestMain(m *testing.M) {
	scenario.RunTests(m,
		"TestRandomIndexFaults/nodes=3,seed=1",
		"TestRecoveryPaths/standby",
		"TestPagedSearchAcrossFault/rebuild",
	)
}
