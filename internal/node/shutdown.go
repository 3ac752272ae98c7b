package node

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const (
	indexHandoverTimeout      = 5 * time.Second
	indexPollInterval         = 50 * time.Millisecond
	leadershipHandoverTimeout = time.Second
	requestDrainTimeout       = 10 * time.Second
	// writeHandoverTimeout covers two heartbeats and a pass of the leader.
	writeHandoverTimeout = 2500 * time.Millisecond
	// mapSpreadDelay is the time in which the other nodes learn of a map that this one has.
	mapSpreadDelay = 500 * time.Millisecond
)

// Shutdown is Close for a planned stop. It also hands over the index partitions, and lets HTTP requests finish.
// Go clients need no drain, because they resend a lost call to another node. See journal/graceful-shutdown.md.
func (n *Node) Shutdown() error {
	n.isStopping.Store(true)
	n.handOverIndexes()
	n.handOverWrites()
	n.handOverLeadership()
	n.drainRequests()
	return n.Halt()
}

// Close hands over the writes and the leadership if the node has them, and stops the node.
func (n *Node) Close() error {
	n.handOverWrites()
	n.handOverLeadership()
	return n.Halt()
}

// handOverIndexes waits until the node answers no query that another running node is about to take over.
func (n *Node) handOverIndexes() {
	view := n.view.Load()
	if view == nil {
		return
	}
	n.heartbeats.AnnounceStop()
	ctx, cancel := context.WithTimeout(n.failure, indexHandoverTimeout)
	defer cancel()
	canTakeOver := func(id topology.NodeID) bool { return n.heartbeats.CanTakeOver(ctx, id) }
	// A coordinator whose map has the successors asks them if this node fails, so the last map need not spread.
	var spreadEndTime time.Time
	for {
		successorIDs, isBuilder := listIndexSuccessors(view.GetState().Map, n.config.AdvertiseAddress)
		if isBuilder {
			spreadEndTime = time.Now().Add(mapSpreadDelay)
		} else if len(successorIDs) == 0 {
			lifetime.Sleep(ctx, time.Until(spreadEndTime))
		}
		if !n.heartbeats.HasHeardLeader() || !slices.ContainsFunc(successorIDs, canTakeOver) || !lifetime.Sleep(ctx, indexPollInterval) {
			return
		}
	}
}

// listIndexSuccessors returns the next builders of the partitions that the node at address serves, and whether
// the handover of any has yet to begin.
func listIndexSuccessors(clusterMap *topology.Map, address string) (ids []topology.NodeID, isBuilder bool) {
	isLocal := func(partition *topologypb.IndexPartition) bool {
		return clusterMap.FindNode(partition.Builder).GetAddress() == address
	}
	for _, partition := range clusterMap.IndexPartitions {
		if isLocal(partition) {
			ids, isBuilder = append(ids, partition.Standby), true
		} else if slices.ContainsFunc(partition.Predecessors, isLocal) {
			ids = append(ids, partition.Builder)
		}
	}
	return ids, isBuilder
}

func (n *Node) handOverLeadership() {
	if voter := n.voter.Load(); voter != nil && n.Err() == nil && n.tasks.GetContext().Err() == nil && voter.log.IsLeader() {
		ctx, cancel := context.WithTimeout(context.Background(), leadershipHandoverTimeout)
		defer cancel()
		if err := voter.log.TransferLeadership(ctx); err != nil {
			n.config.Logger.Info("stopping without a handover", "cause", err)
		}
	}
}

// drainRequests closes the port, and waits for the HTTP requests in progress. Framed connections stay open.
func (n *Node) drainRequests() {
	ctx, cancel := context.WithTimeout(n.failure, requestDrainTimeout)
	defer cancel()
	n.public.EndLongPolls()
	if err := n.httpServer.Shutdown(ctx); err != nil {
		n.config.Logger.Info("stopping with HTTP requests in progress", "cause", err)
	}
}

// handOverWrites waits until the leader has opened a blob group that does not need this node, if each one does
// only because its other members share a failure domain.
func (n *Node) handOverWrites() {
	view := n.view.Load()
	if view == nil || n.Err() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(n.tasks.GetContext(), writeHandoverTimeout)
	defer cancel()
	hasWaited := false
	for state := view.GetState(); placement.IsInEveryRaisedQuorum(state.Map.ClusterMap, n.config.AdvertiseAddress); state = view.GetState() {
		n.heartbeats.AnnounceStop()
		hasWaited = true
		select {
		case <-state.Superseded:
		case <-ctx.Done():
			return
		}
	}
	if hasWaited {
		lifetime.Sleep(ctx, mapSpreadDelay)
	}
}
