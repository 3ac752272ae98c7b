// Package rangelease is the queue in which contending writers wait at the leader. It is a state machine without a
// clock, a lock or a goroutine; package sequencer drives it. See journal/range-leases.md.
//
// A lease protects key ranges: the leader appends no other record that writes into them. Such a record is blocked,
// and its gateway requests a lease of KindRecord for it. So transactions and blocked writes share one queue.
//
// Invariants:
//   - Leases are advisory. A lost, expired or ignored lease costs only a retry.
//   - A request is granted only while no running holder protects what it writes, or writes what it protects.
//     Only the members of one group share the keys that they write.
//   - Every waiter is granted after finitely many others, and every lease ends within MaxHold.
//   - The time of one call is linear in the size of the queue. Work beyond the stepBudget is left to later calls.
package rangelease
