package sequencer

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// FolderGrant is the state of a request for a folder's lease.
type FolderGrant struct {
	State lease.FolderState
	// Position is that in the queue, or 0 for a waiter whose predecessor is being decided.
	Position int
	// Snapshot is fresh. For a holder it includes the records before the grant, unless ExpectedVersion is set.
	// That version will include them, and is reached late or never if a record aborts.
	Snapshot, ExpectedVersion keyspace.Version
}

func newFolderGrant(answer *sequencerpb.FolderAnswer, snapshot keyspace.Version) FolderGrant {
	return FolderGrant{State: lease.FolderState(answer.GetState()), Position: int(answer.GetPosition()), Snapshot: snapshot, ExpectedVersion: answer.GetExpectedVersion()}
}

// BeginFolderLease is BeginReadVersion, with request in the same call.
func (c *Client) BeginFolderLease(request *sequencerpb.FolderRequest) ReadRound {
	return c.joinRound(request)
}

// WaitForGrant returns the leader's first answer to the request of BeginFolderLease.
func (r ReadRound) WaitForGrant(ctx context.Context) (FolderGrant, error) {
	snapshot, err := r.WaitForVersion(ctx)
	if err != nil {
		return FolderGrant{}, err
	}
	if result, _ := r.round.GetResult(); result.folders != nil {
		return newFolderGrant(result.folders[r.index], snapshot), nil
	}
	return FolderGrant{Snapshot: snapshot}, nil
}

// AwaitFolderLease follows a grant of WaitForGrant that is waiting. It returns one that still is after timeout.
func (c *Client) AwaitFolderLease(ctx context.Context, request *sequencerpb.FolderRequest, grant FolderGrant, timeout time.Duration) (FolderGrant, error) {
	for startTime := time.Now(); grant.State == lease.FolderWaiting && timeout-time.Since(startTime) >= time.Millisecond; {
		position, err := CallLeader(ctx, c, false, func(ctx context.Context, peer *transport.Peer) (*sequencerpb.Position, error) {
			poll, elapsed := request.CloneVT(), time.Since(startTime)
			if poll.WaitMs = uint32(max(timeout-elapsed, 0).Milliseconds()); poll.TimeoutMs != 0 {
				poll.TimeoutMs = uint32(max(int64(poll.TimeoutMs)-elapsed.Milliseconds(), 1))
			}
			position, err := awaitFolderMethod.Call(ctx, peer, poll)
			if errcode.Has(err, errcode.UnknownEndpoint) {
				// The new leader runs release 0.6.0.
				return nil, nil
			}
			return position, err
		})
		if err != nil || len(position.GetFolders()) != 1 {
			return FolderGrant{Snapshot: grant.Snapshot}, err
		}
		c.recordPosition(position, clock.Instant{})
		grant = newFolderGrant(position.Folders[0], max(grant.Snapshot, position.Version))
	}
	return grant, nil
}

// ReleaseFolderLease ends a lease or the wait for it with the next round. isReader is as in lease.Folders.ReleaseLease.
func (c *Client) ReleaseFolderLease(id lease.ID, isReader bool) {
	c.joinRound(&sequencerpb.FolderRequest{Id: uint64(id), IsRelease: true, IsReader: isReader})
}
