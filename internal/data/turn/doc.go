// Package turn orders the transactions that contend for one folder or key.
//
// A transaction aborts if another one writes into the folder that it has listed. So it takes a turn
// before its snapshot, and the turn begins when the previous holder and the registered writers have
// been decided. A writer that registers later waits until the holder's record is ahead of its own.
// Each folder has one home gateway, whose Table holds its turns and its writers.
//
// Turns are advisory. Certification does not know of them, so a lost, expired or ignored turn costs
// only a retry. Every turn and every write has a timeout.
//
// A writer waits for a holder that is itself blocked only if that holder began its commit later, and a
// turn waits only for transactions that have begun theirs. So commits that write into one folder
// besides their own never wait in a cycle. A cycle of other commits ends at a timeout.
package turn
