package routing

import "time"

// routingHints is what the replies to reads and commits tell about the cluster.
type routingHints interface {
	GetSnapshot() uint64
	GetIsNodeSlow() bool
	GetPrimaryNodeId() uint64
}

func (r *Router) applyHints(source *Gateway, hints routingHints) {
	if source.isCommitGateway() {
		r.gatewayAnswerTime.Store(int64(time.Since(r.readSliceOrigin)))
	}
	if hints.GetIsNodeSlow() {
		if source.isAdvertised.Load() {
			// The node that answers the refresh may not know the mark yet.
			source.discoveredRank.Store(getReportedRank(source.isCommitGateway()))
		}
		r.requestRefresh()
	}
	// A reply without a snapshot, such as that for a pending turn, has no hints.
	if id := hints.GetPrimaryNodeId(); hints.GetSnapshot() != 0 && id != r.primaryID.Load() {
		r.primaryID.Store(id)
	}
}

// getPrimary returns the commit gateway that should get all transactions, or nil if there is no usable one.
func (r *Router) getPrimary() *Gateway {
	if id := r.primaryID.Load(); id != 0 {
		if primary := r.list.Load().byNodeID[id]; primary != nil && primary.getRank() == rankCommitGateway && !primary.hasRecentOverload() {
			return primary
		}
	}
	return nil
}

// PickTransactionGateway is PickCommitGateway for the calls of a transaction, which prefer the primary.
func (r *Router) PickTransactionGateway(current *Gateway, kind CallKind) *Gateway {
	if primary := r.getPrimary(); primary != nil {
		return primary
	}
	return r.PickCommitGateway(current, kind)
}
