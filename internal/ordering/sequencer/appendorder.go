package sequencer

// appendOrder keeps the writers that a lease has excluded behind the record of its holder. The lease ends when that
// record is admitted, but entries are encoded concurrently, and a small one would reach the log before a large one.
// The zero value orders nothing.
type appendOrder struct {
	// predecessor, unless it is nil, is the channel appended of an earlier entry.
	predecessor <-chan struct{}
	// appended is set if the entry has ended a lease. It is closed once the entry has its log index, or has failed.
	appended chan struct{}
}

// waitForPredecessor is bounded by the callTimeout of the earlier entries.
func (o *appendOrder) waitForPredecessor() {
	if o.predecessor != nil {
		<-o.predecessor
	}
}

// releaseSuccessors is idempotent.
func (o *appendOrder) releaseSuccessors() {
	if o.appended != nil {
		close(o.appended)
		o.appended = nil
	}
}
