package consensus

import (
	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
)

// outbox holds the messages that are sent once the mutex is released. A send is a system call, for
// which the writer and the applier would otherwise wait.
type outbox struct {
	pending []outgoingMessage
	// spare is the buffer of the previous flush.
	spare []outgoingMessage
	// isFlushing admits one sender at a time, which keeps the messages in order.
	isFlushing bool
}

type outgoingMessage struct {
	to      uint64
	message *consensuspb.RaftMessage
	err     error
}

// flushOutbox sends the pending messages, unless another goroutine is doing so. The caller holds the
// mutex, which is released meanwhile.
func (n *Node) flushOutbox() {
	o := &n.outbox
	if o.isFlushing {
		return
	}
	o.isFlushing = true
	for len(o.pending) > 0 && !n.isStopped {
		messages := o.pending
		if o.pending = o.spare; n.leadership != nil {
			messages = n.leadership.fanOut.routeMessages(messages)
		}
		deferredID := n.getDeferredID()
		n.mutex.Unlock()
		// No commit waits for the deferred voter, so its messages go last.
		for _, isForDeferred := range [...]bool{false, true} {
			for index := range messages {
				if outgoing := &messages[index]; (outgoing.to == deferredID) == isForDeferred {
					outgoing.err = raftMethod.Send(n.config.Peers.GetPeer(outgoing.to), outgoing.message)
				}
			}
		}
		n.mutex.Lock()
		for _, outgoing := range messages {
			if outgoing.err != nil {
				n.raft.ReportUnreachable(outgoing.to)
			}
		}
		clear(messages)
		o.spare = messages[:0]
	}
	o.isFlushing = false
}
