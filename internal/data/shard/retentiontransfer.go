package shard

import (
	"context"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// A replica without ranges needs the retention table of the version from which it follows the feed. That table
// may exceed the size of a message, so it is copied in pages of one snapshot.

var readRetentionsMethod = transport.NewMethod[shardpb.RetentionsRequest, shardpb.RetentionsResponse]("shard.ReadRetentions", transport.LaneBulk)

// tableSnapshot is the retention table at version. It is immutable.
type tableSnapshot struct {
	owner   topology.NodeID
	version keyspace.Version
	encode  func() ([]byte, error)
	expiry  time.Time
}

// getExportedTable drops an expired snapshot, and returns nil if there is no other.
func (r *Replica) getExportedTable() *tableSnapshot {
	snapshot := r.exportedTable.Load()
	if snapshot != nil && time.Now().After(snapshot.expiry) {
		r.exportedTable.CompareAndSwap(snapshot, nil)
		return nil
	}
	return snapshot
}

// acquireTableSnapshot returns the snapshot of request, and whether it has more than one page. A replica keeps
// one such snapshot at a time, which bounds their memory. The caller holds writeLock.
func (r *Replica) acquireTableSnapshot(request *shardpb.RetentionsRequest) (snapshot tableSnapshot, isPaged bool, err error) {
	switch current := r.getExportedTable(); {
	case current != nil && current.owner != request.LeaseOwner:
		return snapshot, false, errcode.New(errcode.Unavailable, "node %d is sending its retentions to node %d", r.env.NodeID, current.owner)
	case current != nil && current.version == request.Version:
		snapshot, isPaged = *current, true
	case request.Version != 0 || len(r.ranges.Load().held) == 0:
		return snapshot, false, errcode.New(errcode.Unavailable, "node %d holds no range, or has no snapshot of its retentions at version %d", r.env.NodeID, request.Version)
	default:
		table := r.retentions.Encode()
		snapshot = tableSnapshot{owner: request.LeaseOwner, version: r.progress.getApplied(), encode: sync.OnceValues(table.MarshalVT)}
		isPaged = table.SizeVT() > r.options.TransferPageBytes
	}
	if snapshot.expiry = time.Now().Add(leaseDuration); isPaged {
		r.exportedTable.Store(&snapshot)
	}
	if granted, isLeased := r.leases[request.LeaseOwner]; isLeased {
		r.leases[request.LeaseOwner] = lease{ranges: granted.ranges, expiry: snapshot.expiry}
	}
	return snapshot, isPaged, nil
}

func (r *Replica) handleReadRetentions(ctx context.Context, request *shardpb.RetentionsRequest) (*shardpb.RetentionsResponse, error) {
	var snapshot tableSnapshot
	var isPaged bool
	err := r.writeLock.run(ctx, func() (err error) {
		snapshot, isPaged, err = r.acquireTableSnapshot(request)
		return err
	})
	if err != nil {
		return nil, err
	}
	response := &shardpb.RetentionsResponse{Version: snapshot.version}
	if isPaged && request.Version == 0 {
		return response, nil
	}
	encoded, err := snapshot.encode()
	if err != nil {
		return nil, err
	}
	rest := encoded[min(request.Offset, uint64(len(encoded))):]
	response.Data, response.IsDone = rest[:min(len(rest), r.options.TransferPageBytes)], len(rest) <= r.options.TransferPageBytes
	if current := r.exportedTable.Load(); response.IsDone && current != nil && current.owner == request.LeaseOwner {
		r.exportedTable.CompareAndSwap(current, nil)
	}
	return response, nil
}

// skipToOffer is skipToVersion for the applied version and the retentions of the source of offer.
func (c *reconciler) skipToOffer(ctx context.Context, offer *probe) error {
	if applied := c.progress.getApplied(); !offer.HasPagedRetentions || offer.AppliedVersion < applied || offer.AppliedVersion == applied && !c.lacksRetentions {
		return c.skipToVersion(ctx, offer.AppliedVersion, offer.ProbeResponse)
	}
	request := &shardpb.RetentionsRequest{LeaseOwner: c.env.NodeID}
	var encoded []byte
	for {
		callContext, cancel := context.WithTimeout(ctx, exportPageTimeout)
		response, err := readRetentionsMethod.Call(callContext, c.env.Peers.GetPeer(offer.peerID), request)
		if cancel(); err == nil {
			err = c.waitForTransferBytes(ctx, c.env.NodeID, offer.held[0].Start, len(response.Data))
		}
		if err != nil {
			return sourceError{err}
		}
		if encoded = append(encoded, response.Data...); response.IsDone {
			table := new(retentionpb.Table)
			if err := table.UnmarshalVT(encoded); err != nil {
				return sourceError{err}
			}
			return c.skipToVersion(ctx, response.Version, &shardpb.ProbeResponse{Retentions: table})
		}
		// The report of this version keeps the feed from dropping the following commits during the transfer.
		if request.Version == 0 {
			if err := c.skipToVersion(ctx, response.Version, nil); err != nil {
				return err
			}
		}
		request.Version, request.Offset = response.Version, uint64(len(encoded))
	}
}
