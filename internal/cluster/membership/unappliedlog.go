package membership

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// UnappliedLog describes the proposals in a voter's log above its applied index. A crash can lose the commit index, so they
// may have been acknowledged. They never prevent the adoption of a recovery, since its voters may need this one for a quorum.
type UnappliedLog struct {
	// LastTerm is the term of the last proposal.
	LastTerm uint64
	// LastBatch has the term and the log index of the last proposal with transactions, or is zero.
	LastBatch topology.CommitPosition
	// Maps has the applied map, and then the proposed ones in log order. Those may lack members and placements.
	Maps         []*topologypb.ClusterMap
	TokenChanges []*topologypb.TokenChange
	// AppliedTokens has every change that precedes TokenChanges. It is nil without a voter.
	AppliedTokens *tokentable.Table
}

// mayHaveDroppedCommits reports whether l may have committed transactions that the log which ends at retained lacks.
func (l UnappliedLog) mayHaveDroppedCommits(retained topology.CommitPosition) bool {
	// The leader of retained.Term had each entry that was committed in an earlier term.
	if l.LastBatch.LogIndex == 0 || l.LastTerm < retained.Term {
		return false
	}
	hasCommonPrefix := l.LastTerm == retained.Term || l.LastBatch.Term == retained.Term
	return !hasCommonPrefix || l.LastBatch.LogIndex > retained.LogIndex
}

// hasOnlyRestartMarks reports whether l proposes no transaction, no token change, and no map other than for a restart mark.
func (l UnappliedLog) hasOnlyRestartMarks() bool {
	return l.LastBatch.LogIndex == 0 && len(l.TokenChanges) == 0 && !slices.ContainsFunc(l.Maps, func(proposed *topologypb.ClusterMap) bool {
		return proposed != l.Maps[0] && !slices.ContainsFunc(proposed.RestartMarks, func(mark *topologypb.RestartMark) bool { return mark.Epoch == proposed.Epoch })
	})
}

// listRevocations returns the access key ids of the tokens that the voter has revoked, or that its proposals revoke.
func (l UnappliedLog) listRevocations() (accessKeyIDs []string) {
	if l.AppliedTokens != nil {
		for token := range l.AppliedTokens.ListChanges(0) {
			if token.State == topologypb.AccessToken_REVOKED {
				accessKeyIDs = append(accessKeyIDs, token.AccessKeyId)
			}
		}
	}
	for _, change := range l.TokenChanges {
		accessKeyIDs = append(accessKeyIDs, change.GetRevocation().GetAccessKeyIds()...)
	}
	// A release before 0.5.0 revoked a token by removing it from the map.
	var current *topologypb.ClusterMap
	for _, next := range l.Maps {
		if next.GetHasMigratedTokens() {
			break
		}
		if next.GetEpoch() <= current.GetEpoch() {
			continue // The certifier rejects this proposal.
		}
		isValid := getAccessKeySet(next)
		for _, token := range current.GetAccessTokens() {
			if !isValid[token.AccessKeyId] {
				accessKeyIDs = append(accessKeyIDs, token.AccessKeyId)
			}
		}
		current = next
	}
	return accessKeyIDs
}

// requireHistoryCopy returns nil unless recoveries may drop commits of unapplied that have no copy yet. It then
// stores a HistoryCopy and restarts the node, since only a directory without writers can be copied.
func (f *Fence) requireHistoryCopy(unapplied UnappliedLog, recoveries []*membershippb.Recovery) error {
	request := &membershippb.HistoryCopy{Term: unapplied.LastBatch.Term, LogIndex: unapplied.LastBatch.LogIndex}
	request.IsOptional = !slices.ContainsFunc(recoveries, func(recovery *membershippb.Recovery) bool { return !recovery.IsResumption })
	previous := f.member.getIdentity().HistoryCopy
	isCopied := previous.GetTerm() == request.Term && previous.GetLogIndex() == request.LogIndex && !previous.GetIsPending() && (request.IsOptional || !previous.GetIsOptional())
	if isCopied || !slices.ContainsFunc(recoveries, func(recovery *membershippb.Recovery) bool {
		return unapplied.mayHaveDroppedCommits(topology.DecodeCommitPosition(recovery.Retained))
	}) {
		return nil
	}
	request.IsPending = true
	err := f.member.updateIdentity(func(next *membershippb.Identity) { next.HistoryCopy = request })
	err = fmt.Errorf("a forced recovery does not retain log entry %d of voter %d, which may have been acknowledged; %w", request.LogIndex, f.env.NodeID, cmp.Or(err, ErrRestartRequired))
	f.env.OnFatal(err)
	return err
}

// FinishHistoryCopy records that the caller has durably made the copy that the identity's HistoryCopy requests, or has skipped an optional one.
func (m *Member) FinishHistoryCopy() error {
	return m.updateIdentity(func(next *membershippb.Identity) {
		next.HistoryCopy = next.HistoryCopy.CloneVT()
		next.HistoryCopy.IsPending = false
	})
}
