package healtest

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

func TestStatusShowsLagUntilNodeCatchesUp(t *testing.T) {
	const missedCommitCount = 50
	runScenario(t, scenarioOptions{nodeCount: 3}, func(_ *testing.T, f *fixture) {
		victim := f.listNodesExcept(f.FindLeader())[0]
		f.Kill(victim)
		for range missedCommitCount {
			f.commitMarker(f.client, failoverTimeout, 32)
		}
		f.WaitForStatus(3*time.Second, func(status *quire.ClusterStatus) bool {
			member := f.findMember(status, victim)
			return min(member.VoterLagCommits, member.ReplicaLagCommits) >= missedCommitCount
		})
		f.Restart(victim)
		f.WaitForStatus(failoverTimeout, func(status *quire.ClusterStatus) bool {
			member := f.findMember(status, victim)
			return member.State == "up" && member.VoterLagCommits == 0 && member.ReplicaLagCommits == 0
		})
	})
}
