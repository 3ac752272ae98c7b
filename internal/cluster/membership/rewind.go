package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// ErrRestartRequired is wrapped by the fatal error of a node that continues after a restart on the same data directory.
var ErrRestartRequired = errors.New("the node restarts to discard that")

// requestRewind stores a Rewind and stops the node. answer is confirmed, and cause says what the disputed
// recoveries do not retain. The node's data is kept, since it may be the last copy of retained commits.
func (f *Fence) requestRewind(ctx context.Context, answer *membershippb.Recoveries, disputed []*membershippb.Recovery, cause error) {
	seen, err := f.observer.GetSeenState(ctx)
	if err != nil {
		return // The next poll retries.
	}
	rewind := &membershippb.Rewind{Version: math.MaxUint64, Answer: answer.CloneVT()}
	for _, recovery := range disputed {
		if recovery.NeedsVersionGap && hasRecovery(answer, recovery.Id) && !topology.HasVersionGap(answer.Map, recovery.Id) {
			return // The peer's map may precede one that this node has acted on. The next poll retries.
		}
		rewind.Version = min(rewind.Version, findSharedVersion(seen, recovery, answer.Map))
	}
	if placement.FindNodeByDisk(answer.Map, findNode(f.member.getIdentity()).GetDiskId()).GetId() != f.env.NodeID {
		f.env.OnFatal(fmt.Errorf("%w; it is no longer a member, so empty %s to join as a new one, "+
			"once `quire cluster status` reports no unavailable data", cause, f.member.config.Directory))
		return
	}
	err = f.member.updateIdentity(func(next *membershippb.Identity) { next.Rewind = rewind })
	f.env.OnFatal(fmt.Errorf("%w; %w", cause, cmp.Or(err, ErrRestartRequired)))
}

// findSharedVersion returns the newest version through which seen is known to equal the history of recovery,
// whose map is clusterMap. The node must keep those commits, since the dropped history may have reclaimed their bundles.
func findSharedVersion(seen SeenState, recovery *membershippb.Recovery, clusterMap *topologypb.ClusterMap) uint64 {
	version := recovery.Retained.GetVersion()
	// The retained log is a prefix of its last leader's, which had each entry that was committed in that term or an earlier one.
	if seen.Position.Term <= recovery.Retained.GetTerm() {
		for _, gap := range clusterMap.VersionGaps {
			if gap.Id == recovery.Id {
				version = max(version, min(gap.LastAssigned, seen.Position.Version))
			}
		}
	}
	return version
}

// FinishRewind adopts the recoveries and the map of the identity's Rewind, and returns the new identity. The
// caller has discarded the node's state above the version of the Rewind.
func (m *Member) FinishRewind() (*membershippb.Identity, error) {
	err := m.updateIdentity(func(next *membershippb.Identity) {
		answer := next.Rewind.Answer
		setRecoveries(next, answer)
		next.Map, next.MapPosition, next.Rewind = answer.Map, answer.MapPosition, nil
	})
	return m.getIdentity(), err
}
