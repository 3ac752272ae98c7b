// Package consensus orders proposals with Raft and applies them to a state machine on every member.
//
// One mutex guards the Raft state, and no I/O or logging runs under it. A proposer, a connection's reader or the
// ticker takes the mutex, steps Raft (ready.go) and then sends the resulting messages itself
// (outbox.go). Only disk writes (writer.go), the state machine (apply.go) and reads of uncached
// entries (messages.go) run on other goroutines. The timeouts of elections are in electiontimer.go.
//
// Invariants:
//   - An append or a vote is acknowledged only after it is synced. A committed entry may be applied
//     before the local log has synced it, so the state machine may be ahead of the log.
//     Under load one of three voters delays its syncs, and so its acknowledgements (deferral.go).
//   - A configuration takes effect when it is known to be committed, one node at a time.
//   - The log is compacted only through an index that is checkpointed, committed and synced.
//   - After every start but the first, the disk may be an old image. The node then takes no part in
//     Raft until it has learned from its peers what it may have promised (recovery.go, lostvoters.go).
//     The same holds after a suspend, which may be a revert to a machine snapshot (suspend.go).
//     A quorum's answers suffice if they confirm that the node has forgotten nothing (session.go).
//   - A leader forgets what a follower has acknowledged when that follower restarts.
package consensus
