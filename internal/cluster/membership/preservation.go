package membership

import (
	"fmt"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// A node that has seen no dropped commit may still have stored its bodies, and the dropped history needs a quorum of its voters
// to run. No node can tell whether either applies. So each copies its state before it adopts a recovery that may drop commits.

// preservationRetryInterval keeps the polls from filling a disk repeatedly that has no room for the copy.
const preservationRetryInterval = 10 * time.Second

// preserveHistory makes that copy before the isolated node adopts recoveries, unless it has one of its present state.
func (f *Fence) preserveHistory(unapplied UnappliedLog, recoveries []*membershippb.Recovery) error {
	identity := f.member.getIdentity()
	index := slices.IndexFunc(recoveries, mayDropCommits)
	isCopied := slices.ContainsFunc(identity.Recoveries, func(recovery *membershippb.Recovery) bool {
		return mayDropCommits(recovery) && f.IsRecoveryPending(recovery.Id)
	}) || slices.ContainsFunc(recoveries, func(recovery *membershippb.Recovery) bool {
		// requireHistoryCopy has accepted these.
		return unapplied.mayHaveDroppedCommits(topology.DecodeCommitPosition(recovery.Retained))
	})
	if index < 0 || isCopied {
		return nil
	}
	if f.preservationError == nil || time.Since(f.preservationFailureTime) >= preservationRetryInterval {
		f.preservationError = f.member.config.PreserveHistory(fmt.Sprintf("%s-%016x", f.member.GetHistoryName(), recoveries[index].Id))
		f.preservationFailureTime = time.Now()
	}
	return f.preservationError
}

func mayDropCommits(recovery *membershippb.Recovery) bool {
	return recovery.NeedsVersionGap && !recovery.IsResumption
}
