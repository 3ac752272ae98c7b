package publicapi

import (
	"context"
	"net/http"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

// callerLineage is the history that the caller of a connection or an HTTP request has seen. Each call checks it, and
// not the handshake, because RecoverCluster must reach a node on an old image. A caller is not trusted, so its lineage
// affects only its own calls.
type callerLineage struct {
	seen *topologypb.ClientLineage
	// acceptedEpoch is that of the last map that may serve seen, or 0.
	acceptedEpoch atomic.Uint64
}

type callerLineageKey struct{}

var errForeignCaller = errcode.New(errcode.Unavailable, "the address is served by another cluster than that of the caller's lineage; "+
	"use another endpoint, or restart the client to connect to this cluster")

// WithCallerLineage returns ctx with the lineage in header, if any, or Unavailable if that is of another cluster. It precedes
// authentication, whose refusal would end the call instead of moving it to another node.
func (s *Server) WithCallerLineage(ctx context.Context, header http.Header) (context.Context, error) {
	text := header.Get(api.LineageHeader)
	if text == "" {
		return ctx, nil
	}
	seen, err := topology.DecodeClientLineage(text)
	if err != nil {
		return nil, err
	}
	if backend, err := s.getBackend(); err != nil {
		return nil, err
	} else if topology.IsForeignLineage(backend.View.GetState().Map.ClusterMap, seen) {
		return nil, errForeignCaller
	}
	return context.WithValue(ctx, callerLineageKey{}, &callerLineage{seen: seen}), nil
}

// checkCallerLineage is checkLineage for the lineage in ctx, if any.
func (s *Server) checkCallerLineage(ctx context.Context) error {
	caller, hasLineage := ctx.Value(callerLineageKey{}).(*callerLineage)
	if !hasLineage {
		return nil
	}
	backend, err := s.getBackend()
	if err != nil {
		return err
	}
	if clusterMap := backend.View.GetState().Map; clusterMap.Epoch != caller.acceptedEpoch.Load() {
		if err := backend.checkLineage(clusterMap, caller.seen); err != nil {
			return err
		}
		caller.acceptedEpoch.Store(clusterMap.Epoch)
	}
	return nil
}

// checkLineage returns Unavailable unless clusterMap may serve a caller that has seen the lineage seen.
func (b *Backend) checkLineage(clusterMap *topology.Map, seen *topologypb.ClientLineage) error {
	if topology.MayServeLineage(clusterMap.ClusterMap, seen) {
		return nil
	}
	if topology.IsForeignLineage(clusterMap.ClusterMap, seen) {
		return errForeignCaller
	}
	return errcode.New(errcode.Unavailable, "node %d lacks the voters of map epoch %d, which this client has seen, so it lags or runs on an old disk image; "+
		"reconnect it to the other nodes, or restart the client if their history was given up", b.NodeID, seen.Map.Epoch)
}
