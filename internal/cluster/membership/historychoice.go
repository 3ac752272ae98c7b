package membership

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// If two histories may both have acknowledged commits after a forced recovery, only the operator can choose between them.
// A choice file in a node's data directory names one history, and permits one rewind into it. Its content is ignored.

// getChoicePath returns the path of the choice file for the history of answer.
func (m *Member) getChoicePath(answer *membershippb.Recoveries) string {
	return m.config.FS.PathJoin(m.config.Directory, fmt.Sprintf("follow-history-%016x", sumRecoveryIDs(answer)))
}

func (m *Member) hasChoiceFile(answer *membershippb.Recoveries) bool {
	_, err := m.config.FS.Stat(m.getChoicePath(answer))
	return err == nil
}

// removeChoiceFile does not sync the data directory.
func (m *Member) removeChoiceFile(answer *membershippb.Recoveries) error {
	if err := m.config.FS.Remove(m.getChoicePath(answer)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// getMinQuorumSize returns a lower bound. While the voters change, the Raft configuration is a subset of those in clusterMap.
func getMinQuorumSize(clusterMap *topologypb.ClusterMap) int {
	return min(int(clusterMap.FaultTolerance), len(placement.GetDesiredVoters(clusterMap))/2) + 1
}

// hasUnfencedQuorum reports whether the voters of clusterMap that recovery has not forced may be a quorum.
func hasUnfencedQuorum(clusterMap *topologypb.ClusterMap, recovery *membershippb.Recovery) bool {
	if clusterMap == nil || len(recovery.VoterIds) == 0 {
		return false
	}
	unfencedCount := 0
	for _, node := range clusterMap.Nodes {
		if node.IsVoter && !slices.Contains(recovery.VoterIds, node.Id) {
			unfencedCount++
		}
	}
	return unfencedCount >= getMinQuorumSize(clusterMap)
}

// mayHaveCommittedAfter reports whether the node's history may have had a leader after a recovery that only answer has.
func (f *Fence) mayHaveCommittedAfter(answer *membershippb.Recoveries) bool {
	return slices.ContainsFunc(subtractRecoveries(answer, f.getRecoveries()), func(recovery *membershippb.Recovery) bool {
		return slices.ContainsFunc(f.listOwnMaps(), func(ownMap *topologypb.ClusterMap) bool { return hasUnfencedQuorum(ownMap, recovery) })
	})
}

// stopUntilChoice stops a node whose history equals that of answer through sharedVersion.
func (m *Member) stopUntilChoice(answer *membershippb.Recoveries, sharedVersion uint64) {
	m.stopWithDivergedFile(errcode.New(errcode.Unavailable, "node %s has diverged from its cluster: `quire cluster recover` continued from a disk image that precedes "+
		"a change of the voters, and lacks any commit that the later voters made above version %d, even after the recovery; to keep or back up those commits, "+
		"stop the recovered nodes and delete %s; to discard them and rejoin, rename that file to %s. Do not empty the directory, which may have the only copies of older objects",
		m.config.Node.Address, sharedVersion, m.config.FS.PathJoin(m.config.Directory, divergedFileName), m.getChoicePath(answer)))
}

// logOtherHistory logs once for each history how the operator makes the node follow that of the confirmed answer instead of that of own.
func (f *Fence) logOtherHistory(own, answer *membershippb.Recoveries) {
	nextStep := fmt.Sprintf("empty %s once their `quire cluster status` reports no unavailable data", f.member.config.Directory)
	if hasExclusiveRecovery(answer.Map, answer, own) {
		nextStep = "create the file " + f.member.getChoicePath(answer)
	}
	if _, isLogged := f.loggedSteps.LoadOrStore(nextStep, true); !isLogged {
		f.env.Logger.Error("other voters lead another history of this cluster, which this node does not follow; to discard this history and join theirs, back it up and "+nextStep,
			"voters", topology.NewMap(answer.Map).GetVoterIDs())
	}
}
