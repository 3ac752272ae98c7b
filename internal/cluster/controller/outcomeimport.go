package controller

import (
	"context"

	"github.com/palisade-docs/quire/internal/cluster/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

var outcomeImportMethod = transport.NewMethod[controllerpb.OutcomeImportRequest, topologypb.OutcomeImport]("controller.OutcomeImport", transport.LaneRead)

// serveOutcomeImport returns the state of the import, which is empty if none is in progress.
func (c *Controller) serveOutcomeImport(ctx context.Context, request *controllerpb.OutcomeImportRequest) (*topologypb.OutcomeImport, error) {
	clusterMap, err := c.editMap(ctx, func(current *topologypb.ClusterMap) (*topologypb.ClusterMap, error) {
		if !request.ShouldFinish || current.OutcomeImport == nil {
			return current, nil
		}
		next := current.CloneVT()
		next.Epoch++
		next.OutcomeImport = nil
		return next, nil
	})
	return &topologypb.OutcomeImport{PrincipalName: clusterMap.GetOutcomeImport().GetPrincipalName()}, err
}

// GetOutcomeImporter returns the principal that began the history, or "" if no import of outcomes is in progress.
func (c *Client) GetOutcomeImporter(ctx context.Context) (string, error) {
	state, err := callLeader(ctx, c, false, outcomeImportMethod.Call, &controllerpb.OutcomeImportRequest{})
	return state.GetPrincipalName(), err
}

// FinishOutcomeImport declares that the cluster has all the outcomes that it will get from its source.
func (c *Client) FinishOutcomeImport(ctx context.Context) error {
	_, err := callLeader(ctx, c, true, outcomeImportMethod.Call, &controllerpb.OutcomeImportRequest{ShouldFinish: true})
	return err
}
