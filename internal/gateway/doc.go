// Package gateway serves the public store API. It holds no state that must survive: any gateway
// can continue what another one began.
//
// Before its snapshot, a transaction gets a folder lease from turns.go, or a range lease from taketurn.go.
// commit.go then takes its commit through these stages:
//  1. Plan: writes.go validates the request, plan.go resolves its moves and copies at the snapshot, and bundle.go encodes it.
//  2. Store: package pipeline sends the bundle to a blob group, while submit.go checks the destinations.
//  3. Propose: package pipeline sends the record to the leader.
//  4. Acquire, only under contention: commitlease.go waits for a range lease, and the record is proposed again.
//
// Invariants:
//   - No record is proposed before its bundle, and every chunk that it references, is synced on a
//     write quorum. Records hold keys and hashes only.
//   - No record enters the log before the gateway or the leader has confirmed that its destinations are absent at its snapshot.
//   - Descriptors come from the shards or from tokens that a gateway sealed, never from a client.
//   - A request is rejected for its content or age only after its id was looked up and had no
//     decision.
package gateway
