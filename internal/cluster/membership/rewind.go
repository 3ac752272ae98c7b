package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// ErrRestartRequired is wrapped by the fatal error of a node that continues after a restart on the same data directory.
var ErrRestartRequired = errors.New("the node restarts to reorganize its data directory")

// requestRewind stores a Rewind and stops the node. answer is confirmed, and cause says what the disputed
// recoveries do not retain. The node's data is kept, since it may be the last copy of retained commits.
// Without isOwnHistoryEnded, a node whose history may have committed after a recovery only stops.
func (f *Fence) requestRewind(ctx context.Context, answer *membershippb.Recoveries, disputed []*membershippb.Recovery, isOwnHistoryEnded bool, cause error) {
	seen, err := f.observer.GetSeenState(ctx)
	if err != nil {
		return // The next poll retries.
	}
	identity := f.member.getIdentity()
	currentEnds := topology.ListTermEnds(f.env.View.GetState().Watermarks)
	termEnds := slices.Concat(identity.TermEnds, currentEnds)
	rewind := &membershippb.Rewind{Version: math.MaxUint64, Answer: answer.CloneVT()}
	for _, recovery := range disputed {
		if recovery.NeedsVersionGap && hasRecovery(answer, recovery.Id) && !topology.HasVersionGap(answer.Map, recovery.Id) {
			return // The peer's map may precede one that this node has acted on. The next poll retries.
		}
		rewind.Version = min(rewind.Version, findSharedVersion(seen, termEnds, recovery, answer.Map))
	}
	rewind.IsUnverified = slices.ContainsFunc(answer.Map.GetVersionGaps(), func(gap *topologypb.VersionGap) bool {
		return gap.HasUnconfirmedCommits && rewind.Version < min(seen.Version, gap.LastAssigned) &&
			!hasDivergedBy(identity.TermEnds, gap, rewind.Version) && !hasDivergedBy(currentEnds, gap, rewind.Version)
	})
	if f.isRemovedIn(answer.Map) {
		f.env.OnFatal(fmt.Errorf("%w; it is no longer a member of the recovered history, which lacks any later commit of this node's own; "+
			"to keep or back up those commits, stop the recovered nodes and start this one again; to discard them, empty %s to join as a new member, "+
			"once `quire cluster status` reports no unavailable data", cause, f.member.config.Directory))
		return
	}
	// seen is no bound on the commits of that history: after a power loss, every node may be unaware of the last ones.
	if !isOwnHistoryEnded && f.mayHaveCommittedAfter(answer) {
		f.member.stopUntilChoice(answer, rewind.Version)
		return
	}
	unapplied, err := f.member.config.ReadUnappliedLog()
	if err != nil {
		return // The next poll retries.
	}
	ownMaps := append(f.listOwnMaps(), unapplied.Maps...)
	err = f.member.updateIdentity(func(next *membershippb.Identity) {
		next.Rewind = rewind
		addPendingRetiredKeys(next, ownMaps...)
	})
	f.env.OnFatal(fmt.Errorf("%w; %w", cause, cmp.Or(err, ErrRestartRequired)))
}

// findSharedVersion returns the newest version through which the history of seen and termEnds is known to equal that of
// recovery, whose map is clusterMap. The node must keep those commits, since the dropped history may have reclaimed their bundles.
func findSharedVersion(seen SeenState, termEnds []*topologypb.TermEnd, recovery *membershippb.Recovery, clusterMap *topologypb.ClusterMap) uint64 {
	version := recovery.Retained.GetVersion()
	for _, gap := range clusterMap.VersionGaps {
		if gap.Id != recovery.Id {
			continue
		}
		version = max(version, topology.GetLastProvenVersion(gap), topology.FindSharedVersion(termEnds, gap.TermEnds))
		// The retained log is a prefix of its last leader's, which had each entry that was committed in that term or an earlier one.
		if seen.Position.Term <= recovery.Retained.GetTerm() {
			version = max(version, min(gap.LastAssigned, seen.Position.Version))
		}
		if len(gap.DiscardedVersions) > 0 {
			version = min(version, gap.DiscardedVersions[0]-1)
		}
	}
	return version
}

// hasDivergedBy reports whether the consecutive termEnds prove that their history has none of the commits of gap above version.
func hasDivergedBy(termEnds []*topologypb.TermEnd, gap *topologypb.VersionGap, version uint64) bool {
	sharedVersion := topology.FindSharedVersion(termEnds, gap.TermEnds)
	return sharedVersion != 0 && sharedVersion <= version && termEnds[len(termEnds)-1].Version > sharedVersion
}

// saveTermEnds stores the terms of the node's history after an election, after the first commit of a term, and once the stored ones do not cover
// the bundles that may be reclaimed.
func (f *Fence) saveTermEnds(context.Context) {
	marks := f.env.View.GetState().Watermarks
	ends := topology.ListTermEnds(marks)
	requiredVersion := marks.ConflictFloor
	if count := len(marks.TermEnds); count > 0 {
		requiredVersion = max(requiredVersion, min(marks.TermEnds[count-1].Version+1, marks.Version))
	}
	if len(ends) == 0 || topology.FindSharedVersion(f.member.getIdentity().TermEnds, ends) >= requiredVersion {
		return
	}
	if err := f.member.updateIdentity(func(next *membershippb.Identity) { next.TermEnds = ends }); err != nil {
		f.env.Logger.Debug("storing the term ends failed", "error", err)
	}
}

// GetHistoryName returns a file name component that identifies the state which a pending HistoryCopy or Rewind preserves.
func (m *Member) GetHistoryName() string {
	identity := m.getIdentity()
	name := fmt.Sprintf("%016x-%d", sumRecoveryIDs(&membershippb.Recoveries{Recoveries: identity.Recoveries}), identity.Map.Epoch)
	if request := identity.HistoryCopy; request.GetIsPending() {
		return fmt.Sprintf("%s-%d-%d", name, request.Term, request.LogIndex)
	}
	return name
}

// ExportIdentity durably writes the node's identity, without its requests for the next start, into directory.
func (m *Member) ExportIdentity(directory string) error {
	identity := m.getIdentity().CloneVT()
	identity.HistoryCopy, identity.Rewind, identity.RejoinAddress, identity.ExpectsChoiceFile = nil, nil, "", false
	identity.IsDiscarded = false
	return writeIdentity(m.config.FS, directory, identity, m.GetSupport().Min)
}

// FinishRewind adopts the recoveries and the map of the identity's Rewind, and returns the new identity. The
// caller has discarded the node's state above the version of the Rewind. A node whose join was dropped first joins under a new id.
func (m *Member) FinishRewind(ctx context.Context) (*membershippb.Identity, error) {
	previous := m.getIdentity()
	answer, diskID := previous.Rewind.Answer, findNode(previous).DiskId
	if err := m.removeChoiceFiles(); err != nil {
		return nil, err
	}
	if isRejoining(previous) {
		var err error
		if answer, err = m.rejoinCluster(ctx, answer); err != nil {
			return nil, err
		}
	}
	err := m.updateIdentity(func(next *membershippb.Identity) {
		setRecoveries(next, answer)
		next.NodeId, next.Rewind, next.TermEnds = placement.FindNodeByDisk(answer.Map, diskID).Id, nil, nil
		next.DroppedHolderAddresses = slices.Concat(next.DroppedHolderAddresses, listDroppedHolders(previous.Map, answer.Map))
		next.HasRaftLog, next.ExpectsChoiceFile = false, false
		setMap(next, answer.Map, answer.MapPosition)
	})
	return m.getIdentity(), err
}
