// Package turn orders the transactions that contend for one folder.
//
// A transaction aborts if another one writes into the folder that it has listed. So it takes a turn
// before its snapshot, and the turn begins when the previous holder and the registered writers have
// been applied. A writer that registers later learns the holder's ticket, and the leader orders it behind that commit.
//
// Each folder has one home among the replicas of its shard, whose Table holds its turns and its
// writers. That replica applies their commits, so a successful transaction ends them without a message.
//
// No writer waits here. A transaction that has lost a conflict also takes a lease of package rangelease.
//
// Invariants:
//   - Turns are advisory. Certification does not know of them, so a lost, expired or ignored turn costs
//     only a retry. Every turn and every write has a timeout.
//   - The end of a turn, for whatever reason, grants at most one other turn. Only holders that report
//     that they merely read make a folder shared, which releases its queue.
package turn
