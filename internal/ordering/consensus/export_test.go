package consensus

import "time"

// AdvanceUptime makes the node's peers see that its monotonic clock has advanced by step.
func (n *Node) AdvanceUptime(step time.Duration) {
	n.runLocked(func() { n.recovery.startTime = n.recovery.startTime.Add(-step) })
}
