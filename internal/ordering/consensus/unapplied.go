package consensus

import "go.etcd.io/raft/v3/raftpb"

// VisitUnappliedProposals calls visit with the immutable data of each proposal above the applied index, newest
// first, until it returns false. They need not be committed.
func (n *Node) VisitUnappliedProposals(visit func(data []byte) bool) error {
	var entries []*raftpb.Entry
	appliedIndex := n.GetStatus().AppliedIndex
	n.mutex.Lock()
	for index := n.log.GetLastIndex(); index > max(appliedIndex, n.log.GetBaseIndex()); index-- {
		if entry := n.log.GetEntry(index); isProposal(entry) {
			entries = append(entries, entry)
		}
	}
	n.mutex.Unlock()
	for _, entry := range entries {
		if data, err := n.loadData(entry); err != nil || !visit(data) {
			return err
		}
	}
	return nil
}
