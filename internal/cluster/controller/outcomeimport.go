package controller

import (
	"context"
	"math"

	"github.com/palisade-docs/quire/internal/cluster/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

var outcomeImportMethod = transport.NewMethod[controllerpb.OutcomeImportRequest, controllerpb.OutcomeImportResponse]("controller.OutcomeImport", transport.LaneRead)

// lostOutcomesRefusalEndMs is the refusal end of an import that has ended without all outcomes. Chosen ids never expire,
// so the log time never reaches it. That of an import in progress is math.MaxUint64.
const lostOutcomesRefusalEndMs = math.MaxUint64 - 1

// hasTimedRefusal reports whether the import has ended without all outcomes. Release 0.5.0 set a time for that.
func hasTimedRefusal(state *topologypb.OutcomeImport) bool {
	return state.GetRefusalEndMs() != 0 && state.GetRefusalEndMs() != math.MaxUint64
}

// reportLostOutcomes adds the refusal of chosen ids that only an operator can end to status.
func reportLostOutcomes(status *quirev1.GetClusterStatusResponse, clusterMap *topologypb.ClusterMap) {
	if clusterMap.GetOutcomeImport().GetRefusalEndMs() == lostOutcomesRefusalEndMs {
		status.Notices = append(status.Notices, "chosen transaction ids and idempotency keys without a decision are refused, because the restored backup lacked outcomes; "+
			"once no client will resend a transaction from before the restore, run `quire outcome --accept-lost`")
	}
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
			next.OutcomeImport = &topologypb.OutcomeImport{PrincipalName: current.OutcomeImport.GetPrincipalName(), RefusalEndMs: lostOutcomesRefusalEndMs}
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
// If it lacksOutcomes, it refuses chosen ids without a decision until a call without that.
func (c *Client) FinishOutcomeImport(ctx context.Context, lacksOutcomes bool) error {
	_, err := callLeader(ctx, c, true, outcomeImportMethod.Call, &controllerpb.OutcomeImportRequest{ShouldFinish: true, LacksOutcomes: lacksOutcomes})
	return err
}
