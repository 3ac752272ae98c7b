package disktest

import (
	"testing"

	"github.com/palisade-docs/quire/internal/testing/scenario"
)

func TestMain(m *testing.M) {
	scenario.RunTests(m,
		"TestDamagedFiles/raft_log",
		"TestDamagedFiles/chunk_packs",
		"TestStalledDisk/nodes=3,leader=true",
		"TestOneDiskFull/nodes=3",
		"TestCollectionKeepsPinnedChunks",
		"TestDeletedObjectsFreeTheirSpace",
	)
}
