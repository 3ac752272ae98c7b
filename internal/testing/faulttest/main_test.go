package faulttest

import (
	"testing"

	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/selfexec"
)

// TestMain also makes the test binary serve as the quire executable of the node processes.
func TestMain(m *testing.M) {
	selfexec.RunSubcommand()
	scenario.RunTests(m,
		"TestRandomFaults/nodes=3,seed=1",
		"TestPartition/leader_of_3",
		"TestPausedLeaderProcess",
	)
}
