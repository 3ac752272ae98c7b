package controller

import (
	"context"
	"math"
	"slices"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// A restart with another cluster key may be a revocation of all tokens, or a wrong key file. So a return to their key leaves
// them suspended until the operator confirms them. See journal/bugs/bug-KS8-old-key-undoes-revocation.md.

// updateKeySuspension returns next, which is input.Map or its successor, with the suspension that tokens needs.
func updateKeySuspension(input placement.Input, next *topologypb.ClusterMap, tokens *tokentable.Table) *topologypb.ClusterMap {
	endRevision := next.KeySuspensionEndRevision
	if topology.GetClusterVersion(next) >= release.ClusterVersion6 {
		endRevision = max(endRevision, findRefusedTokensEnd(input, tokens))
	}
	if !hasTokenBefore(tokens, endRevision) {
		endRevision = 0
	}
	return setKeySuspension(input.Map, next, endRevision)
}

// findRefusedTokensEnd returns the revision below which all tokens have keys that the members run without, or 0 if no token has.
// During a rotation it excludes the tokens of the next key.
func findRefusedTokensEnd(input placement.Input, tokens *tokentable.Table) uint64 {
	refusedStart, acceptedStart := uint64(math.MaxUint64), tokens.GetRevision()+1
	if runsWithoutPresumedKey(input, tokens) {
		return acceptedStart
	}
	for _, key := range tokens.ListKeys() {
		for oldest := range tokens.ListValidOfKey(key) {
			if runsWithoutKeys(input, []uint64{key}) {
				refusedStart = min(refusedStart, oldest.CreationRevision)
			} else {
				acceptedStart = min(acceptedStart, oldest.CreationRevision)
			}
			break
		}
	}
	if refusedStart > acceptedStart {
		return 0
	}
	return acceptedStart
}

// runsWithoutPresumedKey reports whether no valid token has a fingerprint, as after an upgrade from release 0.3.0, and the
// members run without the map's ActiveKey, which is presumed to have derived those tokens.
func runsWithoutPresumedKey(input placement.Input, tokens *tokentable.Table) bool {
	return input.Map.ActiveKey != 0 && len(tokens.ListKeys()) == 0 && hasTokenBefore(tokens, math.MaxUint64) && runsWithoutKeys(input, []uint64{input.Map.ActiveKey})
}

// runsWithoutKeys reports whether a majority of the members runs with other keys than fingerprints, and no running member accepts one of them.
func runsWithoutKeys(input placement.Input, fingerprints []uint64) bool {
	keyedIDs := listNodes(input, func(health placement.NodeHealth) bool { return health.IsUp && health.Report.GetActiveKey() != 0 })
	// The fingerprints of a member without a map are not yet those of this cluster, so the leader's must be known.
	return len(fingerprints) > 0 && len(keyedIDs) > len(input.Map.Nodes)/2 && slices.Contains(keyedIDs, input.LeaderID) && !slices.ContainsFunc(keyedIDs, func(id topology.NodeID) bool {
		report := input.Health[id].Report
		return slices.ContainsFunc(fingerprints, func(key uint64) bool {
			return key == report.ActiveKey || slices.Contains(report.StoredKeys, key) || slices.Contains(report.UnstoredKeys, key)
		})
	})
}

func hasTokenBefore(tokens *tokentable.Table, revision uint64) bool {
	for oldest := range tokens.ListValid(0) {
		return oldest.CreationRevision < revision
	}
	return false
}

// setKeySuspension returns next with endRevision, as a successor of current if that changes it.
func setKeySuspension(current, next *topologypb.ClusterMap, endRevision uint64) *topologypb.ClusterMap {
	if next.KeySuspensionEndRevision == endRevision {
		return next
	} else if next == current {
		next = current.CloneVT()
		next.Epoch++
	}
	next.KeySuspensionEndRevision = endRevision
	return next
}

// planKeyConfirmation returns input.Map or its successor without a suspension. It replaces a presumed key that the members
// run without, which may be that of a wrong key file, and would suspend the tokens again.
func planKeyConfirmation(input placement.Input, tokens *tokentable.Table) *topologypb.ClusterMap {
	next := setKeySuspension(input.Map, input.Map, 0)
	if next != input.Map && runsWithoutPresumedKey(input, tokens) {
		next.ActiveKey = input.Health[input.LeaderID].Report.ActiveKey
	}
	return next
}

func (c *Controller) endKeySuspension(ctx context.Context) error {
	_, err := c.changeMap(ctx, func(input placement.Input) (*topologypb.ClusterMap, error) {
		return planKeyConfirmation(input, c.config.Machine.GetTokens()), nil
	})
	return err
}

func listKeySuspensionNotices(clusterMap *topologypb.ClusterMap) []string {
	if clusterMap.KeySuspensionEndRevision == 0 {
		return nil
	}
	return []string{"a restart with another cluster key has revoked the tokens; to keep them, run the nodes with the key of those tokens, and then `quire token confirm`"}
}
