package outlier

import "fmt"

// DescribeReason returns a clause that compares the node with its peers.
func (e Evidence) DescribeReason() string {
	switch e.Cause {
	case CauseNetwork:
		return fmt.Sprintf("its round trips take %.0f ms, against %.1f ms for its peers", e.Value, e.PeerValue)
	case CauseDisk:
		return fmt.Sprintf("its disk syncs take %.0f ms, against %.1f ms for its peers", e.Value, e.PeerValue)
	case CausePauses:
		return fmt.Sprintf("its process is paused at least %.0f%% of the time, against %.0f%% for its peers", 100*e.Value, 100*e.PeerValue)
	}
	return "the previous leader marked it"
}

// DescribeNextStep returns a clause that tells an operator what to check.
func (e Evidence) DescribeNextStep() string {
	switch e.Cause {
	case CauseNetwork:
		return "check its network link"
	case CauseDisk:
		return "check its disk for errors, I/O limits and other writers"
	case CausePauses:
		return "check its host for CPU limits, swapping and other processes"
	}
	return "see that leader's log for the cause"
}
