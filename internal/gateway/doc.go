// Package gateway serves the public store API. It holds no state that must survive: any gateway
// can continue what another one began.
//
// A commit passes through these files in order: commit.go (identity and snapshot), writes.go
// (validation), plan.go (moves and copies resolved at the snapshot), readset.go, submit.go (order
// behind the turns of other transactions), batcher.go (bundles to a blob group) and proposer.go (records to
// the log). turns.go grants turns, and registration.go registers a commit at the homes of its folders.
//
// Invariants:
//   - No record is proposed before its bundle, and every chunk that it references, is synced on a
//     write quorum. Records hold keys and hashes only.
//   - No record is proposed before its destinations are known to be absent at its snapshot.
//   - Descriptors come from the shards or from tokens that a gateway sealed, never from a client.
//   - A request is rejected for its content or age only after its id was looked up and had no
//     decision.
package gateway
