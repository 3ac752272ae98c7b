package consensus

import "go.etcd.io/raft/v3/raftpb"

// VisitUnappliedProposals calls visit with the position and the immutable data of each proposal above the applied
// index, in log order. They need not be committed.
func (n *Node) VisitUnappliedProposals(visit func(position LogPosition, data []byte)) error {
	var entries []*raftpb.Entry
	appliedIndex := n.GetStatus().AppliedIndex
	n.mutex.Lock()
	for index := max(appliedIndex, n.log.GetBaseIndex()) + 1; index <= n.log.GetLastIndex(); index++ {
		if entry := n.log.GetEntry(index); isProposal(entry) {
			entries = append(entries, entry)
		}
	}
	n.mutex.Unlock()
	for _, entry := range entries {
		data, err := n.loadData(entry)
		if err != nil {
			return err
		}
		visit(LogPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}, data)
	}
	return nil
}

// HasEntry reports whether the log has an entry at position that no checkpoint has replaced.
func (n *Node) HasEntry(position LogPosition) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.log.GetBaseIndex() < position.Index && position.Index <= n.log.GetLastIndex() && n.log.GetTerm(position.Index) == position.Term
}
