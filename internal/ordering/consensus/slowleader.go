package consensus

import "time"

// slowTransferTicks spaces the transfers of a slow leader, because each one suspends proposals and may fail.
const slowTransferTicks = int(3 * time.Second / tickInterval)

// transferIfSlow runs at each tick of a leader. If the leader is marked as slow, it transfers leadership to
// an unmarked voter that had every committed entry at the previous tick.
func (n *Node) transferIfSlow() {
	state := n.config.View.GetState()
	if n.leadership.slowTransferDelayTicks > 0 {
		n.leadership.slowTransferDelayTicks--
	} else if state.IsSlow(n.config.NodeID) {
		minIndex := n.leadership.previousCommitIndex
		if target := n.findTransferTarget(minIndex); target != 0 && !state.IsSlow(target) && n.isDesiredVoter(target) {
			n.leadership.slowTransferDelayTicks = slowTransferTicks
			n.startTransfer(minIndex)
		}
	}
}
