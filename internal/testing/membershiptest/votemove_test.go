package membershiptest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// The successor has stopped, but still counts as up when it gets the vote.
func TestVoteReturnsIfItsOnlySuccessorStopsBeforeThePromotion(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{
		NodeCount: 6, Init: quire.InitOptions{FaultTolerance: new(1), RepairDelay: 3 * time.Second},
		ConfigureNode: func(index int, config *node.Config) { config.Host = fmt.Sprint("host-", index%3) },
	}
	for _, stopDelay := range []time.Duration{2 * time.Second, 4 * time.Second} {
		t.Run(fmt.Sprint(stopDelay), func(t *testing.T) {
			runCluster(t, options, func(t *testing.T, f *fixture) {
				voterIndex := (f.FindLeader() + 1) % 3
				if !slices.Contains(f.getNodeStatus(voterIndex).Roles, "voter") {
					voterIndex += 3
				}
				f.Kill(voterIndex)
				time.Sleep(stopDelay)
				f.Kill((voterIndex + 3) % 6)
				time.Sleep(30 * time.Second)
				for _, problem := range f.getStatus().Problems {
					if !strings.Contains(problem, "no other node can take") {
						t.Errorf("the status has the problem %q, expected only that of the missing host", problem)
					}
				}
				f.restartNodes(voterIndex, (voterIndex+3)%6)
				f.waitUntilSettled(6)
			})
		})
	}
}
