package faulttest

import (
	"os"
	"testing"

	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/tools/cli"
)

// TestMain also makes the test binary serve as the quire executable of the node processes.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "server" {
		os.Exit(cli.Run(cli.NewSignalContext(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	scenario.RunTests(m,
		"TestRandomFaults/nodes=3,seed=1",
		"TestPartition/leader_of_3",
		"TestPausedLeaderProcess",
	)
}
