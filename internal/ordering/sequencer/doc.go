// Package sequencer connects every node to the leader's log.
//
// Server runs on each voter. On the leader it stamps log time on proposals, appends them, and
// returns the certifier's decisions; it also serves fresh versions, leases and outcome lookups. Client runs
// on every node, tracks the leader and retries across elections.
//
// A record leaves its gateway in propose.go. certify.go checks it at the leader, and entry.go takes it past the leases into an entry.
//
// Invariants:
//   - A fresh version comes from a leader whose term a majority confirmed after the caller asked.
//   - A proposal fails with OutcomeUnknown if any attempt may have reached the log, and with a
//     refusal only if none did. Retrying is safe: records are deduplicated by transaction id, and
//     commands are idempotent.
//   - A leader that has not heard from a majority of all members refuses record batches.
package sequencer
