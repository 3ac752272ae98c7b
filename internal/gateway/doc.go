// Package gateway serves the public store API. It holds no state that must survive: any gateway
// can continue what another one began.
//
// commit.go takes a commit through these stages:
//  1. Plan: writes.go validates the request, and plan.go resolves its moves and copies at the snapshot.
//  2. Store: batcher.go sends its bundle to a blob group, while registration.go announces it at the homes of its folders.
//  3. Propose: proposer.go sends its record to the leader. submit.go joins these two stages.
//  4. Acquire, only under contention: commitlease.go waits for a range lease, and the record is proposed again.
//
// Before its snapshot, a transaction gets a folder's turn from turns.go, or a range lease from taketurn.go.
//
// Invariants:
//   - No record is proposed before its bundle, and every chunk that it references, is synced on a
//     write quorum. Records hold keys and hashes only.
//   - No record is proposed before its destinations are known to be absent at its snapshot.
//   - Descriptors come from the shards or from tokens that a gateway sealed, never from a client.
//   - A request is rejected for its content or age only after its id was looked up and had no
//     decision.
package gateway
