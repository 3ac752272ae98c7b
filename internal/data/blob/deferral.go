package blob

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

// While batches are frequent, only a write quorum syncs each of them at once. The other members cache
// it, and store all batches of one deferralDelay with one write and one sync. Their acknowledgements
// count like any other, so they are also the hedge against a slow member. See journal/deferred-syncs.md.
const deferralDelay = 5 * time.Millisecond

// chooseDeferredMembers orders the members of group for a batch: the first immediateCount sync at once.
// Groups on dedicated gateways defer none, since their disks do nothing else.
func (c *Client) chooseDeferredMembers(group *topologypb.BlobGroup, now time.Time) (members []topology.NodeID, immediateCount int) {
	lane := &c.bundleLane
	if int(group.WriteQuorum) == len(group.Members) || group.IsForBundles || group.RequiredMember != 0 {
		return group.Members, len(group.Members)
	}
	members = make([]topology.NodeID, 0, len(group.Members))
	var avoided []topology.NodeID
	for _, id := range group.Members {
		if c.getMemberFitness(lane, id, disk.SpaceExhausted, now) == fitnessFast {
			members = append(members, id)
		} else {
			avoided = append(avoided, id)
		}
	}
	lane.mutex.Lock()
	defer lane.mutex.Unlock()
	isFrequent := now.Sub(lane.latestAttemptTime) < deferralDelay
	if lane.latestAttemptTime = now; !isFrequent || len(members) < int(group.WriteQuorum) {
		return group.Members, len(group.Members)
	}
	getHopCount := func(id topology.NodeID) int {
		if id == c.env.NodeID {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(members, func(a, b topology.NodeID) int {
		return cmp.Or(lane.getMember(a).overtakenAt.Compare(lane.getMember(b).overtakenAt), getHopCount(a)-getHopCount(b))
	})
	return append(members, avoided...), int(group.WriteQuorum)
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

// deferredWrite is the batches that a holder stores together.
type deferredWrite struct {
	groupIDs []uint64
	items    []*blobpb.Item
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// storeDeferred is storeItems after at most deferralDelay. The first caller writes for all.
func (s *batchStore) storeDeferred(groupID uint64, items []*blobpb.Item) error {
	s.mutex.Lock()
	isOwner := s.deferred == nil
	if isOwner {
		s.deferred = &deferredWrite{done: make(chan struct{})}
	}
	write := s.deferred
	for _, item := range items {
		write.groupIDs, write.items = append(write.groupIDs, groupID), append(write.items, item)
	}
	s.mutex.Unlock()
	if isOwner {
		time.Sleep(deferralDelay)
		s.mutex.Lock()
		s.deferred = nil
		s.mutex.Unlock()
		write.err = s.storeItemsOfGroups(func(index int) uint64 { return write.groupIDs[index] }, write.items)
		close(write.done)
	}
	<-write.done
	return write.err
}
