package shard

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

const probeTimeout = 2 * time.Second

// listCandidates returns the reachable nodes to ask for shard: its own, and then, if isExhaustive,
// all other members, which may still have its stripes from an earlier map.
func (c *reconciler) listCandidates(shard *topologypb.Shard, isExhaustive bool) []topology.NodeID {
	candidates := append(rotateNodes(shard.Replicas, c.env.NodeID+shard.Id), shard.Joining...)
	for _, node := range c.clusterMap.Nodes {
		if isExhaustive && !slices.Contains(shard.Replicas, node.Id) && !slices.Contains(shard.Joining, node.Id) {
			candidates = append(candidates, node.Id)
		}
	}
	return slices.DeleteFunc(candidates, func(id topology.NodeID) bool { return id == c.env.NodeID || !c.env.Peers.IsHealthy(id) })
}

// probe is the question to one peer which of some ranges it holds, and its answer.
type probe struct {
	peerID topology.NodeID
	asked  keyspace.RangeSet

	*shardpb.ProbeResponse
	held        keyspace.RangeSet
	journalGaps versionmap.Map
	err         error
}

// planProbes yields rounds with at most one probe for each peer. Each round asks the next candidate of each part
// about the keys that are still in getRemaining.
func (c *reconciler) planProbes(parts []topology.ShardPart, isExhaustive bool, getRemaining func() keyspace.RangeSet) iter.Seq[[]*probe] {
	candidates := make([][]topology.NodeID, len(parts))
	for index, part := range parts {
		candidates[index] = c.listCandidates(part.Shard, isExhaustive)
	}
	return func(yield func([]*probe) bool) {
		for round := 0; ; round++ {
			var probes []*probe
			remaining, probesByPeer := getRemaining(), map[topology.NodeID]*probe{}
			for index, part := range parts {
				if asked := part.Ranges.Intersect(remaining); len(asked) > 0 && round < len(candidates[index]) {
					id := candidates[index][round]
					if probesByPeer[id] == nil {
						probesByPeer[id] = &probe{peerID: id}
						probes = append(probes, probesByPeer[id])
					}
					probesByPeer[id].asked = probesByPeer[id].asked.Union(asked)
				}
			}
			if len(probes) == 0 || !yield(probes) {
				return
			}
		}
	}
}

// sendProbes sends probes concurrently, and returns those that were answered.
func (c *reconciler) sendProbes(ctx context.Context, probes []*probe, leaseOwner topology.NodeID) []*probe {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, p := range probes {
		calls.Go(func() {
			p.ProbeResponse, p.err = probeMethod.Call(ctx, c.env.Peers.GetPeer(p.peerID), &shardpb.ProbeRequest{
				Ranges: topology.EncodeRangeSet(p.asked), LeaseOwner: leaseOwner, NeedsRetentions: leaseOwner != 0 && len(c.ranges.Load().tracked) == 0,
				AcceptsPagedRetentions: true, NeedsJournalStarts: c.needsJournalStarts,
			})
			if p.held = topology.DecodeRangeSet(p.GetHeldRanges()); p.err == nil && len(p.held) > 0 {
				p.journalGaps, p.err = versionmap.Decode(p.JournalGaps)
			}
		})
	}
	calls.Wait()
	for _, p := range probes {
		c.lastProbeError = cmp.Or(p.err, c.lastProbeError)
	}
	return slices.DeleteFunc(probes, func(p *probe) bool { return p.err != nil })
}

// findCopies returns the parts of ranges that selectRanges accepts in the answer of an undamaged peer.
func (c *reconciler) findCopies(ctx context.Context, ranges keyspace.RangeSet, isExhaustive bool, selectRanges func(*probe) keyspace.RangeSet) keyspace.RangeSet {
	return c.probeRanges(ctx, ranges, isExhaustive, func(answer *probe) keyspace.RangeSet {
		// Such a peer may reset its store, also where that is intact.
		if answer.IsDamaged {
			return nil
		}
		return selectRanges(answer)
	})
}

// probeRanges is findCopies for the answers of all peers.
func (c *reconciler) probeRanges(ctx context.Context, ranges keyspace.RangeSet, isExhaustive bool, selectRanges func(*probe) keyspace.RangeSet) (copies keyspace.RangeSet) {
	for probes := range c.planProbes(c.clusterMap.SplitByShard(ranges), isExhaustive, func() keyspace.RangeSet { return ranges.Subtract(copies) }) {
		for _, answer := range c.sendProbes(ctx, probes, 0) {
			copies = copies.Union(selectRanges(answer))
		}
	}
	return copies
}

func (r *Replica) handleProbe(ctx context.Context, request *shardpb.ProbeRequest) (*shardpb.ProbeResponse, error) {
	asked := topology.DecodeRangeSet(request.Ranges)
	response := &shardpb.ProbeResponse{IsDamaged: r.isDamaged.Load(), DamagedRanges: topology.EncodeRangeSet(asked.Intersect(r.getDamagedRanges()))}
	err := r.writeLock.run(ctx, func() error {
		var held keyspace.RangeSet
		held, response.AppliedVersion, response.DurableVersion = r.getDurableState()
		if held = r.selectSourceRanges(asked.Intersect(held), request); len(held) == 0 {
			return nil
		}
		response.HeldRanges = topology.EncodeRangeSet(held)
		response.AssignedRanges = topology.EncodeRangeSet(held.Intersect(r.env.View.GetState().Map.GetAssignedRanges(r.env.NodeID)))
		response.Floor = r.ranges.Load().floors.GetMaxOfSet(held)
		response.JournalGaps = r.getJournalGaps(held).Append(nil)
		if request.NeedsJournalStarts && r.checkJournalSource() == nil {
			response.JournalStarts = r.getRetainedStarts().Restrict(held).Append(nil)
			response.RetentionsStart = r.journal.GetStart(nil)
		}
		if response.HasPagedRetentions = request.AcceptsPagedRetentions; request.NeedsRetentions && !response.HasPagedRetentions {
			response.Retentions = r.retentions.Encode()
		}
		if request.LeaseOwner != 0 {
			r.leases[request.LeaseOwner] = lease{ranges: held, expiry: time.Now().Add(leaseDuration)}
		}
		return nil
	})
	return response, err
}
