package controller

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// A forced recovery may drop a revocation that only a silent member knows. So it suspends the existing tokens until each
// member has committed its revocations in the new history, or the operator confirms them. See journal/bugs/bug-SEC8-recovery-revives-token.md.

var confirmTokensMethod = transport.NewMethod[quirev1.ConfirmTokensRequest, quirev1.ConfirmTokensResponse]("controller.ConfirmTokens", transport.LaneRead)

// ConfirmTokens ends the suspension without the awaited members.
func (c *Client) ConfirmTokens(ctx context.Context, request *quirev1.ConfirmTokensRequest) (*quirev1.ConfirmTokensResponse, error) {
	return callLeader(ctx, c, true, confirmTokensMethod.Call, request)
}

// listRevocationHolders returns VersionGap.AwaitedNodeIds for a recovery that continues from clusterMap.
func (c *Controller) listRevocationHolders(clusterMap *topologypb.ClusterMap) (ids []topology.NodeID) {
	hasTokens := tokentable.HasMapTokens(clusterMap)
	for range c.config.Machine.GetTokens().ListValid(0) {
		hasTokens = true
		break
	}
	if !hasTokens {
		return nil
	}
	for _, node := range clusterMap.Nodes {
		ids = append(ids, node.Id)
	}
	return ids
}

// findSuspendingGap returns the last gap that awaits a member, or nil.
func findSuspendingGap(clusterMap *topologypb.ClusterMap) *topologypb.VersionGap {
	for _, gap := range slices.Backward(clusterMap.GetVersionGaps()) {
		if len(gap.AwaitedNodeIds) > 0 {
			return gap
		}
	}
	return nil
}

// getSuspensionEnd implements tokenregistry.Leader.GetSuspensionEnd. A token that follows a gap has a revision above its End.
func (c *Controller) getSuspensionEnd() uint64 {
	if missing := c.config.GapGate.findMissingGap(); missing != nil && missing.Id != initialGapID {
		return math.MaxUint64
	}
	clusterMap := c.config.Machine.GetMap()
	if gap := findSuspendingGap(clusterMap); gap != nil {
		return max(gap.End+1, clusterMap.KeySuspensionEndRevision)
	}
	return clusterMap.GetKeySuspensionEndRevision()
}

func (c *Controller) confirmTokens(ctx context.Context, _ *quirev1.ConfirmTokensRequest) (*quirev1.ConfirmTokensResponse, error) {
	if err := c.endKeySuspension(ctx); err != nil {
		return nil, err
	}
	return &quirev1.ConfirmTokensResponse{}, c.removeAwaitedMembers(ctx, func(*topologypb.NodeReport) bool { return true })
}

// removeSettledMembers stops awaiting the members that have no revocation left to commit.
func (c *Controller) removeSettledMembers(ctx context.Context) {
	digest := c.config.GapGate.view.GetState().Map.GetRecoveryDigest()
	if digest == 0 || findSuspendingGap(c.config.Machine.GetMap()) == nil || !c.config.Log.IsLeader() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	if err := c.removeAwaitedMembers(ctx, func(report *topologypb.NodeReport) bool { return report.GetSettledRecoveryDigest() == digest }); err != nil {
		c.config.Logger.Debug("recording the members without pending revocations failed", "error", err)
	}
}

// removeAwaitedMembers removes each member from the gaps for whose last report, which may be nil, isRemoved returns true.
func (c *Controller) removeAwaitedMembers(ctx context.Context, isRemoved func(*topologypb.NodeReport) bool) error {
	_, err := c.changeMap(ctx, func(input placement.Input) (*topologypb.ClusterMap, error) {
		next := input.Map
		for index, gap := range input.Map.VersionGaps {
			ids := slices.DeleteFunc(slices.Clone(gap.AwaitedNodeIds), func(id topology.NodeID) bool { return isRemoved(input.Health[id].Report) })
			if len(ids) == len(gap.AwaitedNodeIds) {
				continue
			}
			if next == input.Map {
				next = input.Map.CloneVT()
				next.Epoch++
			}
			next.VersionGaps[index].AwaitedNodeIds = ids
		}
		return next, nil
	})
	return err
}

func listSuspensionNotices(clusterMap *topologypb.ClusterMap) []string {
	gap := findSuspendingGap(clusterMap)
	if gap == nil {
		return nil
	}
	return []string{fmt.Sprintf("the tokens from before `quire cluster recover` are suspended, since nodes %v may know a dropped revocation; "+
		"start those nodes, or check `quire token list` and run `quire token confirm`", gap.AwaitedNodeIds)}
}
