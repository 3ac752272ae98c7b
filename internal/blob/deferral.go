package blob

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/blob/blobpb"
	"github.com/palisade-docs/quire/internal/disk"
	"github.com/palisade-docs/quire/internal/topology"
	"github.com/palisade-docs/quire/internal/topology/topologypb"
)

// While batches are frequent, only a write quorum stores each of them. The other members cache it, and
// store it only if the quorum takes longer than deferralDelay. See journal/blob-write-path.md.
const deferralDelay = 5 * time.Millisecond

// chooseDeferredMembers orders the members of group for a batch: the first promptCount sync at once.
func (c *Client) chooseDeferredMembers(group *topologypb.BlobGroup, now time.Time) (members []topology.NodeID, promptCount int) {
	lane := &c.bundleLane
	if int(group.WriteQuorum) == len(group.Members) || c.countHealthyMembers(lane, group, disk.SpaceExhausted, now) < len(group.Members) {
		return group.Members, len(group.Members)
	}
	lane.mutex.Lock()
	defer lane.mutex.Unlock()
	isFrequent := now.Sub(lane.latestAttemptTime) < deferralDelay
	if lane.latestAttemptTime = now; !isFrequent {
		return group.Members, len(group.Members)
	}
	getHopCount := func(id topology.NodeID) int {
		if id == c.env.NodeID {
			return 0
		}
		return 1
	}
	members = slices.Clone(group.Members)
	slices.SortStableFunc(members, func(a, b topology.NodeID) int {
		return cmp.Or(lane.getMember(a).overtakenAt.Compare(lane.getMember(b).overtakenAt), getHopCount(a)-getHopCount(b))
	})
	return members, int(group.WriteQuorum)
}

// markOvertakenMembers makes later batches defer the members that have not acknowledged winner.
func (l *writeLane) markOvertakenMembers(winner *attempt) {
	now := time.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range winner.calls {
		if call := &winner.calls[index]; !call.isDone || call.err != nil {
			call.member.overtakenAt = now
		}
	}
}

// waitForHedge pushes the batch to the cache of a deferred member, and reports whether the write still
// lacks its quorum after deferralDelay.
func (w *write) waitForHedge(call *memberCall) bool {
	_ = pushMethod.Send(w.client.env.Peers.GetPeer(call.nodeID), &blobpb.PushRequest{BatchId: w.items[0].Sequence, Batch: w.items[0].Data})
	timer := time.NewTimer(deferralDelay)
	defer timer.Stop()
	select {
	case <-w.returned:
		return false
	case <-timer.C:
		return true
	}
}
