package controller

import (
	"context"

	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

// migrateTokens moves the tokens of an earlier release from the map to the token table, in one log entry.
func (c *Controller) migrateTokens(ctx context.Context) error {
	if !tokentable.HasMapTokens(c.config.Machine.GetMap()) {
		return nil
	}
	_, err := c.editMap(ctx, func(current *topologypb.ClusterMap) (*topologypb.ClusterMap, error) {
		if !tokentable.HasMapTokens(current) {
			return current, nil
		}
		next := current.CloneVT()
		next.Epoch++
		next.AccessTokens, next.FormerTokens, next.HasMigratedTokens = nil, nil, true
		return next, nil
	})
	return err
}

// readTokens implements tokenregistry.Leader.ReadTable.
func (c *Controller) readTokens(ctx context.Context) (*tokentable.Table, error) {
	if err := c.config.Log.ReadIndex(ctx); err != nil {
		return nil, err
	}
	err := c.migrateTokens(ctx)
	return c.config.Machine.GetTokens(), err
}

// changeTokens implements tokenregistry.Leader.ApplyChange. Like a map change, it follows the restart mark and the
// version gap of a recovery. It does not keep mapSlot, so concurrent changes share syncs.
func (c *Controller) changeTokens(ctx context.Context, change *topologypb.TokenChange) (*tokentable.Table, error) {
	if _, err := c.readTokens(ctx); err != nil {
		return nil, err
	}
	if err := c.acquireMapSlot(ctx); err != nil {
		return nil, err
	}
	<-c.mapSlot
	err := c.config.Sequencer.ApplyCommand(ctx, &certifierpb.Command{Kind: &certifierpb.Command_ChangeTokens{ChangeTokens: change}})
	return c.config.Machine.GetTokens(), err
}
