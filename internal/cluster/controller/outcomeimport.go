package controller

import (
	"cmp"
	"context"
	"math"

	"github.com/palisade-docs/quire/internal/cluster/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

var outcomeImportMethod = transport.NewMethod[controllerpb.OutcomeImportRequest, controllerpb.OutcomeImportResponse]("controller.OutcomeImport", transport.LaneRead)

// hasTimedRefusal reports whether the import has ended without all outcomes.
func hasTimedRefusal(state *topologypb.OutcomeImport) bool {
	return state.GetRefusalEndMs() != 0 && state.GetRefusalEndMs() != math.MaxUint64
}

// computeRefusalEnd returns the log time that is one outcome retention after logTimeMs.
func computeRefusalEnd(clusterMap *topologypb.ClusterMap, logTimeMs uint64) uint64 {
	return logTimeMs + cmp.Or(clusterMap.GetSettings().GetOutcomeRetentionMs(), topology.NewDefaultSettings().OutcomeRetentionMs)
}

// serveOutcomeImport returns the state of the import, which is empty if none is in progress.
func (c *Controller) serveOutcomeImport(ctx context.Context, request *controllerpb.OutcomeImportRequest) (*controllerpb.OutcomeImportResponse, error) {
	var logTimeMs uint64
	clusterMap, err := c.editMap(ctx, func(current *topologypb.ClusterMap) (*topologypb.ClusterMap, error) {
		logTimeMs = c.config.Machine.GetWatermarks().LogTimeMs
		isFinished := current.OutcomeImport == nil
		if request.LacksOutcomes {
			isFinished = hasTimedRefusal(current.OutcomeImport)
		}
		if !request.ShouldFinish || isFinished {
			return current, nil
		}
		next := current.CloneVT()
		next.Epoch++
		if next.OutcomeImport = nil; request.LacksOutcomes {
			next.OutcomeImport = &topologypb.OutcomeImport{PrincipalName: current.OutcomeImport.GetPrincipalName(), RefusalEndMs: computeRefusalEnd(current, logTimeMs)}
		}
		return next, nil
	})
	state := clusterMap.GetOutcomeImport()
	return &controllerpb.OutcomeImportResponse{
		PrincipalName: state.GetPrincipalName(), AcceptsPages: state != nil && !hasTimedRefusal(state), IsSuspended: logTimeMs < state.GetRefusalEndMs(),
	}, err
}

// GetOutcomeImport returns the leader's state of the import of outcomes.
func (c *Client) GetOutcomeImport(ctx context.Context) (*controllerpb.OutcomeImportResponse, error) {
	return callLeader(ctx, c, false, outcomeImportMethod.Call, &controllerpb.OutcomeImportRequest{})
}

// FinishOutcomeImport declares that the cluster has all the outcomes that it will get from its source.
// If it lacksOutcomes, it refuses chosen ids without a decision for the outcome retention.
func (c *Client) FinishOutcomeImport(ctx context.Context, lacksOutcomes bool) error {
	_, err := callLeader(ctx, c, true, outcomeImportMethod.Call, &controllerpb.OutcomeImportRequest{ShouldFinish: true, LacksOutcomes: lacksOutcomes})
	return err
}
