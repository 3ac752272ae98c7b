// Package certifier is the deterministic state machine that every voter runs over the Raft log. It
// decides each transaction, remembers the outcome, and maintains the cluster map and watermarks.
//
// Invariants:
//   - The Result and the Watermarks at a log index depend only on the initial map and the entries
//     up to that index, never on restarts, checkpoints or snapshot transfers.
//   - A transaction aborts exactly when a key in its read set or ranges was written after its
//     snapshot, its snapshot is below the conflict floor, its upload lease has ended, or it was
//     resolved.
//   - One id has one outcome. That of a chosen id is permanent, since a resend may carry a fresh
//     snapshot. That of a generated id is visible while the version at which it was decided is at or
//     above the outcome floor. That version is at or above the snapshot in the id, so a resend finds
//     either the outcome or an expired snapshot.
//   - The pins in the Watermarks cover every pin.
//   - Log time moves only by the increments in entries. No decision reads a clock.
//   - The entries above the checkpoint index hold every commit above the conflict floor and the
//     feed floor, so a checkpoint contains no conflict history.
//   - The work of Apply for one record is bounded: see largerecord.go.
//
// machine.go applies entries, prepare.go decodes large ones in advance, certify.go decides records,
// state.go, command.go and pin.go derive the watermarks, schedule.go picks the checkpoint index, and
// checkpoint.go and snapshot.go do the I/O.
package certifier
