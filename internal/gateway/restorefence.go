package gateway

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const restoreFenceMapTimeout = 2 * time.Second

// GetRestoreFences returns the fences from a map that is as new as every snapshot that this node has chosen or confirmed.
func (g *Gateway) GetRestoreFences(ctx context.Context) ([]*topologypb.RestoreFence, error) {
	clusterMap, err := g.GetFenceMap(ctx)
	return clusterMap.GetRestoreFences(), err
}

// GetFenceMap returns the map of GetRestoreFences. A heartbeat publishes its version before the node has fetched that map.
func (g *Gateway) GetFenceMap(ctx context.Context) (*topologypb.ClusterMap, error) {
	epoch := max(g.config.Sequencer.RestoreFenceEpoch.Load(), g.config.View.GetState().Watermarks.GetRestoreFenceEpoch())
	for {
		state := g.config.View.GetState()
		if state.Map.Epoch >= epoch {
			return state.Map.ClusterMap, nil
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

// LearnRestoreFences makes GetRestoreFences cover version, which a replica or an index may have reached before this node.
func (g *Gateway) LearnRestoreFences(ctx context.Context, version keyspace.Version) (err error) {
	if version > g.config.Sequencer.GetKnownVersion() {
		_, err = g.ChooseSnapshot(ctx, 0)
	}
	return err
}

// FindOwnRestore returns the active fence under which the caller restores all of prefixes, or nil. Every privilege of a
// restore depends on it: the writes of control keys, and the exemption from quotas.
func (g *Gateway) FindOwnRestore(ctx context.Context, prefixes ...string) (*topologypb.RestoreFence, error) {
	principal, _ := auth.GetPrincipal(ctx)
	if principal.Prefix != "" {
		return nil, nil
	}
	// The read round reveals a start or an end that this node's map lacks.
	if _, err := g.ChooseSnapshot(ctx, 0); err != nil {
		return nil, err
	}
	clusterMap, err := g.GetFenceMap(ctx)
	if err != nil {
		return nil, err
	}
	for _, fence := range topology.ListActiveRestoreFences(clusterMap) {
		isOutside := slices.ContainsFunc(prefixes, func(prefix string) bool { return !strings.HasPrefix(prefix, fence.Prefix) })
		if !isOutside && (fence.Prefix != "" || principal.IsRoot() || topology.IsWholeRestoreOwner(clusterMap, principal.Name)) {
			return fence, nil
		}
	}
	return nil, nil
}

// checkCopySources refuses a copy out of an unfinished restore. The certifier checks only the written keys.
func (g *Gateway) checkCopySources(ctx context.Context, record *certifier.Record, writes []write) error {
	for index := range writes {
		w := &writes[index]
		if w.kind != writeCopy || record.IgnoresRestore {
			continue
		}
		if err := g.LearnRestoreFences(ctx, record.Snapshot); err != nil {
			return err
		}
		fences, err := g.GetRestoreFences(ctx)
		if err != nil {
			return err
		}
		for _, fence := range fences {
			if fence.EndVersion == 0 && (strings.HasPrefix(w.key, fence.Prefix) || w.isRecursive && strings.HasPrefix(fence.Prefix, w.key)) {
				return topology.NewRestoreFenceError(fence)
			}
		}
	}
	return nil
}

// CommitPolicy commits a change of a retention or a quota, or a purge. A restore of all keys refuses it, since that would undo it.
func (g *Gateway) CommitPolicy(ctx context.Context, request *quirev1.CommitRequest) (*quirev1.CommitResponse, error) {
	response, err := g.Commit(ctx, request)
	if err != nil || response.Outcome.GetCommitted() {
		return response, err
	}
	// The read round reveals a start that this node's map lacks.
	if _, err := g.ChooseSnapshot(ctx, 0); err != nil {
		return nil, err
	}
	fences, err := g.GetRestoreFences(ctx)
	for _, fence := range fences {
		if fence.Prefix == "" && fence.EndVersion == 0 {
			return nil, topology.NewRestoreFenceError(fence)
		}
	}
	return response, err
}
