package membership

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// A dropped history may have moved retained data to nodes that had joined in it. Such a node rewinds like a
// member, and joins again under a new id. The members then take its ranges and blob groups as those of a former holder.

// isJoinDropped reports whether node, a member of dropped, never was a member in the history of current.
func isJoinDropped(node *topologypb.Node, dropped, current *topologypb.ClusterMap) bool {
	if placement.FindNodeByDisk(current, node.DiskId) != nil {
		return false
	}
	// After a recovery that only one of the histories has, they assign the same ids to different nodes.
	return node.Id >= current.NextNodeId || slices.ContainsFunc(slices.Concat(current.VersionGaps, dropped.VersionGaps), func(gap *topologypb.VersionGap) bool {
		return gap.NextNodeId != 0 && node.Id >= gap.NextNodeId && topology.HasVersionGap(dropped, gap.Id) != topology.HasVersionGap(current, gap.Id)
	})
}

// isRejoining reports whether identity has a Rewind to a map that lacks the node.
func isRejoining(identity *membershippb.Identity) bool {
	return identity.GetRewind() != nil && placement.FindNodeByDisk(identity.Rewind.Answer.Map, findNode(identity).GetDiskId()) == nil
}

// rejoinCluster asks the nodes of answer for admission until ctx ends, and returns answer with the map that has this node.
func (m *Member) rejoinCluster(ctx context.Context, answer *membershippb.Recoveries) (*membershippb.Recoveries, error) {
	requester := admissionRequester{member: m, seeds: slices.Clone(m.config.Seeds)}
	for _, node := range answer.Map.Nodes {
		requester.seeds = append(requester.seeds, node.Address)
	}
	var offer *membershippb.Identity
	for offer == nil {
		if !lifetime.Sleep(ctx, joinInterval) {
			return nil, ctx.Err()
		}
		requester.askNextSeed(ctx, func(received *membershippb.Identity) error {
			offer = received
			return nil
		})
	}
	admitted := &membershippb.Recoveries{ClusterId: answer.ClusterId, Recoveries: offer.Recoveries, Map: offer.Map, MapPosition: offer.MapPosition}
	if sumRecoveryIDs(admitted) == sumRecoveryIDs(answer) {
		return admitted, nil
	}
	err := m.updateIdentity(func(next *membershippb.Identity) {
		next.Rewind = &membershippb.Rewind{Version: next.Rewind.Version, Answer: admitted, IsUnverified: true}
		for _, recovery := range slices.Concat(subtractRecoveries(admitted, answer), subtractRecoveries(answer, admitted)) {
			next.Rewind.Version = min(next.Rewind.Version, recovery.Retained.GetVersion())
		}
	})
	return nil, fmt.Errorf("another forced recovery ran during the rewind; %w", cmp.Or(err, ErrRestartRequired))
}

// listDroppedHolders returns the addresses of the nodes whose joins current lacks, and that form a write quorum of one of its blob groups in dropped.
func listDroppedHolders(dropped, current *topologypb.ClusterMap) (addresses []string) {
	droppedMap, currentMap := topology.NewMap(dropped), topology.NewMap(current)
	for _, group := range dropped.BlobGroups {
		var holders []string
		for _, id := range group.Members {
			if node := droppedMap.FindNode(id); node != nil && isJoinDropped(node, dropped, current) {
				holders = append(holders, node.Address)
			}
		}
		if len(holders) >= int(group.WriteQuorum) && currentMap.FindBlobGroup(group.Id) != nil {
			addresses = append(addresses, holders...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(addresses)))
}

// setMap gives identity clusterMap, whose members no longer count as dropped holders.
func setMap(identity *membershippb.Identity, clusterMap *topologypb.ClusterMap, position *topologypb.CommitPosition) {
	identity.Map, identity.MapPosition = clusterMap, position
	if identity.Rewind == nil {
		identity.PendingRetiredKeys = subtractRetiredKeys(identity.PendingRetiredKeys, clusterMap)
	}
	identity.DroppedHolderAddresses = slices.DeleteFunc(slices.Clone(identity.DroppedHolderAddresses), func(address string) bool {
		return findMemberAt(clusterMap, address) != nil
	})
}

// GetDroppedHolders returns Identity.DroppedHolderAddresses.
func (m *Member) GetDroppedHolders() []string { return m.getIdentity().GetDroppedHolderAddresses() }
