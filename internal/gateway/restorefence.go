package gateway

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const restoreFenceMapTimeout = 2 * time.Second

// GetRestoreFences returns the fences from a map that is as new as every snapshot that this node has chosen or confirmed.
func (g *Gateway) GetRestoreFences(ctx context.Context) ([]*topologypb.RestoreFence, error) {
	epoch := g.config.Sequencer.RestoreFenceEpoch.Load()
	for {
		state := g.config.View.GetState()
		if state.Map.Epoch >= epoch {
			return state.Map.RestoreFences, nil
		}
		select {
		case <-state.Superseded:
			continue
		case <-time.After(restoreFenceMapTimeout):
		case <-ctx.Done():
		}
		return nil, errcode.New(errcode.Unavailable, "node %d has not yet received the cluster map of epoch %d, in which a restore began or ended", g.config.NodeID, epoch)
	}
}
