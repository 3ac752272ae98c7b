package consensus

import "go.etcd.io/raft/v3/raftpb"

// holdNotification holds back an append that only announces a commit index. While a later entry is
// uncommitted, the next append or notification is near and supersedes it, which halves the leader's
// messages under load; a read or a tick sends it too. Otherwise the ticker's goroutine sends it at once,
// so that this thread can run the applier.
func (n *Node) holdNotification(p *peer, message *raftpb.Message) {
	p.notification = message
	if message.GetCommit() >= n.log.GetLastIndex() {
		n.notifySignal.Send()
	}
}

// dropSupersededNotification is called with each message that is sent to p.
func (p *peer) dropSupersededNotification(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat && message.GetCommit() >= p.notification.GetCommit() {
		p.notification = nil
	}
}

func (n *Node) sendNotifications() {
	for _, p := range n.peers {
		if p.notification != nil {
			n.sendToPeer(p, p.notification)
		}
	}
}
