package knownissuetest

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestKnownIssueThreeUnusedSeedsBlockAFullRestart(t *testing.T) {
	knownissue.ExpectFailure(t, noCommitMessage)
	addUnusedSeeds := func(_ int, config *node.Config) {
		config.Seeds = append(config.Seeds, "127.0.0.1:7397", "127.0.0.1:7398", "127.0.0.1:7399")
	}
	runCluster(t, testcluster.Options{NodeCount: 3, ConfigureNode: addUnusedSeeds}, func(_ *testing.T, f *fixture) {
		f.putObjects(1, 10)
		time.Sleep(3 * time.Second)
		f.visitNodes(f.Stop)
		f.visitNodes(f.Restart)
		f.requireCommit()
	})
}
