package healtest

import (
	"testing"

	"github.com/palisade-docs/quire/internal/testing/scenario"
)

func TestMain(m *testing.M) {
	scenario.RunTests(m,
		"TestMinorityDestroyed/3",
		"TestDrainAndRemove",
		"TestNoMajorityForgetsACommit/3_old_image",
		"TestForcedRecoveryEndsTheWaitForADeadVoter",
		"TestShardsSplitAndMoveWhileLeadersDie",
	)
}
