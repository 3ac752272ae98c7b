// Package lease orders contending writers at the leader. Its types are state machines without a clock, a lock or a
// goroutine; package sequencer drives them. See journal/folder-leases.md and journal/range-leases.md.
//
// A lease protects keys from other records until the record of its holder is appended.
//
// A transaction that begins by listing a folder gets a lease on its direct children from Folders, which is a hash table.
// A record that writes into that folder is held, and is appended directly behind the holder's. The wait is short and bounded.
//
// A transaction that is slow, or that has lost a conflict elsewhere, gets a lease on key ranges from RangeQueue. A record that
// writes into them is blocked, and its gateway requests a lease of KindRecord for it in the same queue.
//
// Invariants:
//   - Leases are advisory. A lost, expired or ignored lease costs only a retry.
//   - A folder has at most one holder. A range lease is granted only while no running holder protects what it writes, or
//     writes what it protects. Only the members of one group share the keys that they write.
//   - Every waiter is granted after finitely many others, and every lease ends within MaxHold.
//   - The work of Folders for a transaction does not grow with the number of folders. That of one call of RangeQueue is
//     linear in its size, and work beyond the stepBudget is left to later calls.
package lease
