package node

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/placement"
)

const (
	// writeHandoverTimeout covers two heartbeats and a pass of the leader.
	writeHandoverTimeout = 2500 * time.Millisecond
	// mapSpreadDelay is the time in which the other nodes learn of a map that this one has.
	mapSpreadDelay = 500 * time.Millisecond
)

// handOverWrites waits until the leader has opened a blob group that does not need this node, if each one does
// only because its other members share a failure domain.
func (n *Node) handOverWrites() {
	view := n.view.Load()
	if view == nil || n.Err() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(n.tasks.GetContext(), writeHandoverTimeout)
	defer cancel()
	for state := view.GetState(); placement.IsInEveryRaisedQuorum(state.Map.ClusterMap, n.config.AdvertiseAddress); state = view.GetState() {
		n.isStopping.Store(true)
		select {
		case <-state.Superseded:
		case <-ctx.Done():
			return
		}
	}
	if n.isStopping.Load() {
		lifetime.Sleep(ctx, mapSpreadDelay)
	}
}
