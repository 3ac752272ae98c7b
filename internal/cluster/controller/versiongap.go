package controller

import (
	"context"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/consensus"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

var skipVersionsMethod = transport.NewMethod[controllerpb.SkipVersionsRequest, quirev1.BeginHistoryResponse]("controller.SkipVersions", transport.LaneRead)

// initialGapID is the id of the gap that separates a new cluster from all others. No request has it.
const initialGapID = 0

// GapGate keeps a leader from assigning or reporting versions until the map has the version gap of every
// forced recovery that its node has adopted, and the initial gap of a new cluster.
type GapGate struct {
	restartGate    *RestartGate
	view           *topology.View
	listRecoveries func() []*membershippb.Recovery
	// recordedDigest is the digest of a set of recoveries all of whose gaps are in the map.
	recordedDigest atomic.Uint64
}

// NewGapGate returns the gate of the voter that has restartGate. A Controller opens it.
// listRecoveries is ListRecoveriesWithGaps of membership.Member.
func NewGapGate(restartGate *RestartGate, view *topology.View, listRecoveries func() []*membershippb.Recovery) *GapGate {
	return &GapGate{restartGate: restartGate, view: view, listRecoveries: listRecoveries}
}

// CheckRecorded returns Unavailable while a gap is missing.
func (g *GapGate) CheckRecorded() error {
	if g.findMissingGap() == nil {
		return nil
	}
	g.restartGate.markRequests.Send()
	return errcode.New(errcode.Unavailable, "the leader has not yet skipped the versions that another history may have assigned")
}

// findMissingGap returns a recovery whose gap the map lacks, or nil. One with initialGapID stands for the initial gap.
func (g *GapGate) findMissingGap() *membershippb.Recovery {
	if machine := g.restartGate.machine; machine.GetVersion() == keyspace.InitialVersion && machine.GetMap().GetNeedsInitialGap() {
		return &membershippb.Recovery{Id: initialGapID, Retained: &topologypb.CommitPosition{Version: keyspace.InitialVersion}}
	}
	// A node stores a set of recoveries before it publishes the digest.
	digest := g.view.GetState().Map.GetRecoveryDigest()
	if digest == g.recordedDigest.Load() {
		return nil
	}
	// The machine publishes an entry's map before its version.
	clusterMap := g.restartGate.machine.GetMap()
	hasJumped := g.restartGate.machine.GetVersion() >= topology.GetLastGapEnd(clusterMap)
	for _, recovery := range g.listRecoveries() {
		if !hasJumped || !topology.HasVersionGap(clusterMap, recovery.Id) {
			return recovery
		}
	}
	g.recordedDigest.Store(digest)
	return nil
}

// recordRecoveryGaps commits the gaps that are missing. The caller holds mapSlot.
func (c *Controller) recordRecoveryGaps(ctx context.Context) error {
	for c.config.GapGate.findMissingGap() != nil {
		input, err := c.readInput(ctx)
		// An entry of an earlier leader may have added the gap meanwhile.
		if recovery := c.config.GapGate.findMissingGap(); err == nil && recovery != nil {
			gap := &topologypb.VersionGap{Id: recovery.Id, LastShared: recovery.Retained.GetVersion()}
			if gap.Id != initialGapID {
				gap.TermEnds, gap.NextNodeId = topology.ListTermEnds(input.Watermarks), input.Map.NextNodeId
				gap.LastShared = max(gap.LastShared, c.findQuorumVersion(recovery))
				gap.HasUnconfirmedCommits = input.Watermarks.Version > gap.LastShared
				if recovery.IsResumption {
					acceptKeptVersions(gap, input.Watermarks.Version)
				} else {
					gap.AwaitedNodeIds = c.listRevocationHolders(input.Map)
				}
			}
			err = c.proposeMap(ctx, input.Map, appendVersionGap(input, gap, gap.LastShared))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// acceptKeptVersions makes the gap of a resumption accept the versions through lastAssigned. Unless a commit is lost,
// the retained log has the only commits with those versions, and they may be acknowledged.
func acceptKeptVersions(gap *topologypb.VersionGap, lastAssigned keyspace.Version) {
	gap.LastProven, gap.LastShared = max(gap.LastShared, keyspace.InitialVersion), lastAssigned
}

// findQuorumVersion returns the version at the QuorumLogIndex of recovery, or 0 if that is unknown. The log may be that of
// another recovery, so the term of the entry must match.
func (c *Controller) findQuorumVersion(recovery *membershippb.Recovery) keyspace.Version {
	if !c.config.Log.HasEntry(consensus.LogPosition{Term: recovery.Retained.GetTerm(), Index: recovery.QuorumLogIndex}) {
		return 0
	}
	return c.config.Feed.FindVersionAt(recovery.QuorumLogIndex)
}

// appendVersionGap completes gap, and returns the next map. The other history has reached foreignVersion.
func appendVersionGap(input placement.Input, gap *topologypb.VersionGap, foreignVersion keyspace.Version) *topologypb.ClusterMap {
	if gap.LastAssigned = input.Watermarks.Version; gap.Id != initialGapID {
		gap.TimeMs = uint64(time.Now().UnixMilli())
	}
	gap.End = topology.ChooseGapEnd(max(gap.LastAssigned, foreignVersion), rand.Uint64())
	next := input.Map.CloneVT()
	next.Epoch++
	gap.MapEpoch = next.Epoch
	next.VersionGaps = append(next.VersionGaps, gap)
	return next
}

func (c *Controller) skipVersions(ctx context.Context, request *controllerpb.SkipVersionsRequest) (*quirev1.BeginHistoryResponse, error) {
	foreignVersion := request.ForeignVersion
	if foreignVersion > topology.MaxGapBase {
		// The new history starts far below the other one instead, whose versions then lie in its future.
		foreignVersion = 0
	}
	clusterMap, err := c.changeMap(ctx, func(input placement.Input) (*topologypb.ClusterMap, error) {
		switch {
		case topology.HasVersionGap(input.Map, request.Id):
			return input.Map, nil
		case input.Watermarks.Version > topology.MaxGapBase:
			return nil, errcode.New(errcode.InvalidArgument, "the cluster is at version %d, and a history cannot begin above %d; use a new cluster",
				input.Watermarks.Version, uint64(topology.MaxGapBase))
		case input.Watermarks.Version != request.EmptyVersion:
			return nil, errcode.New(errcode.AlreadyExists, "a history can begin only in an empty store, and another client has committed after version %d", request.EmptyVersion)
		}
		next := appendVersionGap(input, &topologypb.VersionGap{Id: request.Id, DropsOutcomes: true}, foreignVersion)
		next.OutcomeImport = &topologypb.OutcomeImport{PrincipalName: request.PrincipalName}
		// The owner of a fence of all keys has changed.
		next.RestoreFenceEpoch = next.Epoch
		topology.MoveWholeFenceToLastGap(next)
		if request.AwaitsOutcomes {
			next.OutcomeImport.RefusalEndMs = math.MaxUint64
		} else if request.LacksOutcomes {
			next.OutcomeImport.RefusalEndMs = lostOutcomesRefusalEndMs
		}
		return next, nil
	})
	return &quirev1.BeginHistoryResponse{Version: topology.GetLastGapEnd(clusterMap)}, err
}

// SkipVersions serves BeginHistory, once the caller has found the store empty.
func (c *Client) SkipVersions(ctx context.Context, request *controllerpb.SkipVersionsRequest) (*quirev1.BeginHistoryResponse, error) {
	return callLeader(ctx, c, true, skipVersionsMethod.Call, request)
}

// DescribeVersionGaps returns the public form of the gaps of clusterMap.
func DescribeVersionGaps(clusterMap *topologypb.ClusterMap) (gaps []*quirev1.VersionGap) {
	for _, gap := range clusterMap.VersionGaps {
		gaps = append(gaps, &quirev1.VersionGap{LastShared: gap.LastShared, LastAssigned: gap.LastAssigned, End: gap.End, TimeMs: gap.TimeMs})
	}
	return gaps
}
