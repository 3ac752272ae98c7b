package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
)

// A busy leader sends its appends to half of the followers, and each of them passes them on to another one. Raft tolerates
// any loss, delay and reordering, so the route affects only speed. See journal/log-fan-out.md.
const (
	// Forwarding costs half a round trip. It begins when direct appends would take this rate, and ends at half of it.
	minForwardedBytesPerSecond = 40 << 20
	// With fewer followers, one that stalls would take a needed acknowledgement with it.
	minForwardingFollowerCount = 4
	fanOutInterval             = 100 * time.Millisecond
	// directDuration follows an interval in which a follower of a route has acknowledged nothing new.
	directDuration = time.Second
)

// fanOut is a leader's choice of routes.
type fanOut struct {
	// forwarderIDs has the follower through which each of the others gets its appends.
	forwarderIDs map[uint64]uint64
	// These describe the start of the current interval.
	startTime     time.Time
	appendedBytes uint64
	matchIndexes  map[uint64]uint64
	directEndTime time.Time
}

// updateRoutes ends an interval. matchIndexes has the index that each follower has acknowledged.
func (f *fanOut) updateRoutes(now time.Time, appendedBytes uint64, matchIndexes map[uint64]uint64) {
	var advancingIDs []uint64
	for id, index := range matchIndexes {
		if index > f.matchIndexes[id] {
			advancingIDs = append(advancingIDs, id)
		}
	}
	for id, forwarderID := range f.forwarderIDs {
		if !slices.Contains(advancingIDs, id) || !slices.Contains(advancingIDs, forwarderID) {
			f.directEndTime = now.Add(directDuration)
		}
	}
	bytesPerSecond := float64(appendedBytes-f.appendedBytes) * float64(len(advancingIDs)) / now.Sub(f.startTime).Seconds()
	f.startTime, f.appendedBytes, f.matchIndexes = now, appendedBytes, matchIndexes
	switch {
	case now.Before(f.directEndTime) || len(advancingIDs) < minForwardingFollowerCount || bytesPerSecond < minForwardedBytesPerSecond/2:
		f.forwarderIDs = nil
	case f.forwarderIDs == nil && bytesPerSecond >= minForwardedBytesPerSecond:
		slices.SortFunc(advancingIDs, func(a, b uint64) int { return cmp.Or(cmp.Compare(matchIndexes[b], matchIndexes[a]), cmp.Compare(a, b)) })
		f.forwarderIDs = map[uint64]uint64{}
		for index := range len(advancingIDs) / 2 {
			f.forwarderIDs[advancingIDs[len(advancingIDs)-1-index]] = advancingIDs[index]
		}
	}
}

// routeMessages moves each append that has a forwarder into a message to that node. The appends to one follower keep their order.
func (f *fanOut) routeMessages(messages []outgoingMessage) []outgoingMessage {
	isAppendTo := func(outgoing outgoingMessage, id uint64) bool {
		return outgoing.to == id && outgoing.message.Type == int32(raftpb.MsgApp)
	}
	for id, forwarderID := range f.forwarderIDs {
		position := 0
		for _, outgoing := range messages {
			if !isAppendTo(outgoing, id) {
				continue
			}
			for position < len(messages) && (!isAppendTo(messages[position], forwarderID) || !haveSameEntries(messages[position].message, outgoing.message)) {
				position++
			}
			if position == len(messages) {
				messages = append(messages, outgoingMessage{to: forwarderID, message: &consensuspb.RaftMessage{Entries: outgoing.message.Entries}})
			}
			outer := messages[position].message
			outer.ForwardedTo, outer.Forwarded, outgoing.message.Entries = id, outgoing.message, nil
			position++
		}
		messages = slices.DeleteFunc(messages, func(outgoing outgoingMessage) bool { return isAppendTo(outgoing, id) })
	}
	return messages
}

func haveSameEntries(a, b *consensuspb.RaftMessage) bool {
	return a.Term == b.Term && a.Index == b.Index && len(a.Entries) == len(b.Entries)
}

// updateFanOut is called on the leader at each tick.
func (n *Node) updateFanOut() {
	if now := time.Now(); now.Sub(n.leadership.fanOut.startTime) >= fanOutInterval {
		matchIndexes := map[uint64]uint64{}
		for _, follower := range n.listFollowers() {
			matchIndexes[follower.id] = follower.matchIndex
		}
		n.leadership.fanOut.updateRoutes(now, n.leadership.proposedBytes, matchIndexes)
	}
}

// forwardMessage sends the append that outer carries for another follower. The leader notices a loss by itself.
func (n *Node) forwardMessage(outer *consensuspb.RaftMessage) {
	if inner := outer.Forwarded; inner != nil {
		inner.Entries = outer.Entries
		_ = raftMethod.Send(n.config.Peers.GetPeer(outer.ForwardedTo), inner)
	}
}
