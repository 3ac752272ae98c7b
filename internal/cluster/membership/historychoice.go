package membership

import (
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// If two histories may both have acknowledged commits after a forced recovery, only the operator can choose between them.
// A choice file in a node's data directory names one history, and permits one rewind into it. Its content is ignored.
// Until that rewind the node is isolated from its peers, since it would discard any commit that it acknowledged.

const choiceFilePrefix = "follow-history-"

// getChoicePath returns the path of the choice file for the history of answer.
func (m *Member) getChoicePath(answer *membershippb.Recoveries) string {
	return m.config.FS.PathJoin(m.config.Directory, fmt.Sprintf("%s%016x", choiceFilePrefix, sumRecoveryIDs(answer)))
}

func (m *Member) hasChoiceFile(answer *membershippb.Recoveries) bool {
	_, err := m.config.FS.Stat(m.getChoicePath(answer))
	return err == nil
}

func (m *Member) listChoicePaths() (paths []string, err error) {
	names, err := m.config.FS.List(m.config.Directory)
	for _, name := range names {
		if strings.HasPrefix(name, choiceFilePrefix) {
			paths = append(paths, m.config.FS.PathJoin(m.config.Directory, name))
		}
	}
	return paths, err
}

// removeChoiceFiles does not sync the data directory.
func (m *Member) removeChoiceFiles() error {
	paths, err := m.listChoicePaths()
	for _, path := range paths {
		if err := m.config.FS.Remove(path); err != nil {
			return err
		}
	}
	return err
}

// expectChoiceFile must precede each message that names a choice file.
func (m *Member) expectChoiceFile() error {
	if m.getIdentity().ExpectsChoiceFile {
		return nil
	}
	return m.updateIdentity(func(next *membershippb.Identity) { next.ExpectsChoiceFile = true })
}

// CheckHistoryKept returns Unavailable if the node must certify no commit, because a choice file names another history. Unlike
// the isolation, that holds from the creation of the file, and for a sole voter too. It reads the disk only after expectChoiceFile.
func (m *Member) CheckHistoryKept() error {
	identity := m.getIdentity()
	if !identity.GetExpectsChoiceFile() {
		return nil
	}
	paths, err := m.listChoicePaths()
	if err != nil {
		return errcode.New(errcode.Unavailable, "node %d cannot list the files %s* in its data directory: %v", identity.NodeId, choiceFilePrefix, err)
	}
	for _, path := range paths {
		if path != m.getChoicePath(&membershippb.Recoveries{Recoveries: identity.Recoveries}) {
			return errcode.New(errcode.Unavailable, "node %d commits nothing, because %s discards its history", identity.NodeId, path)
		}
	}
	return nil
}

// applyChoiceFiles isolates the node while a choice file names another history than its own.
func (f *Fence) applyChoiceFiles() {
	paths, err := f.member.listChoicePaths()
	if err != nil || len(paths) == 0 && !f.isHistoryDiscarded.Load() {
		return
	}
	f.adoptionSlot <- struct{}{}
	defer func() { <-f.adoptionSlot }()
	if index := slices.Index(paths, f.member.getChoicePath(f.getRecoveries())); index >= 0 {
		_ = f.member.config.FS.Remove(paths[index]) // The next call retries.
		paths = slices.Delete(paths, index, index+1)
	}
	if len(paths) > 0 {
		_ = f.member.expectChoiceFile() // The next call retries.
	}
	if isDiscarded := len(paths) > 0; f.isHistoryDiscarded.Swap(isDiscarded) != isDiscarded {
		if f.publishRecoveries(); isDiscarded {
			f.env.Logger.Warn("the node refuses its peers until it reaches a leader of the chosen history, or the files are deleted", "files", paths)
		}
	}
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
	missed := &membershippb.Recoveries{Recoveries: subtractRecoveries(answer, f.getRecoveries())}
	return slices.ContainsFunc(missed.Recoveries, func(recovery *membershippb.Recovery) bool {
		// A recovery that retains the gap of another missed one ran in the other history, so its voters are irrelevant.
		isAfterFork := slices.ContainsFunc(answer.Map.GetVersionGaps(), func(gap *topologypb.VersionGap) bool {
			return hasRecovery(missed, gap.Id) && gap.End <= recovery.Retained.GetVersion()
		})
		return !isAfterFork && slices.ContainsFunc(f.listOwnMaps(), func(ownMap *topologypb.ClusterMap) bool { return hasUnfencedQuorum(ownMap, recovery) })
	})
}

// stopUntilChoice stops a node whose history equals that of answer through sharedVersion.
func (m *Member) stopUntilChoice(answer *membershippb.Recoveries, sharedVersion uint64) {
	_ = m.expectChoiceFile() // The node must stop in any case.
	m.stopWithDivergedFile(errcode.New(errcode.Unavailable, "node %s has diverged from its cluster: `quire cluster recover` continued from a disk image that precedes "+
		"a change of the voters, and lacks any commit that the later voters made above version %d, even after the recovery; to keep or back up those commits, "+
		"stop the recovered nodes, delete %s, and run `quire cluster recover` if no leader is elected; "+
		"to discard them and rejoin, rename that file to %s. Do not empty the directory, which may have the only copies of older objects",
		m.config.Node.Address, sharedVersion, m.config.FS.PathJoin(m.config.Directory, divergedFileName), m.getChoicePath(answer)))
}

// logOtherHistory logs once for each history how the operator makes the node follow that of the confirmed answer instead of that of own.
func (f *Fence) logOtherHistory(own, answer *membershippb.Recoveries) {
	nextStep := fmt.Sprintf("empty %s once their `quire cluster status` reports no unavailable data", f.member.config.Directory)
	if hasExclusiveRecovery(answer.Map, answer, own) {
		if f.member.expectChoiceFile() != nil {
			return // The next exchange retries.
		}
		nextStep = "create the file " + f.member.getChoicePath(answer)
	}
	if _, isLogged := f.loggedSteps.LoadOrStore(nextStep, true); !isLogged {
		f.env.Logger.Error("other voters lead another history of this cluster, which this node does not follow; to discard this history and join theirs, back it up and "+nextStep,
			"voters", topology.NewMap(answer.Map).GetVoterIDs())
	}
}
