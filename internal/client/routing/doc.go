// Package routing sends the Go client's requests to nodes: discovery, the choice of a node, failover
// and hedging.
//
// Invariants:
//   - Only idempotent requests pass through it, so any attempt may be repeated on any node.
//   - No attempt of a call is in flight once the call has returned.
//   - A call reports whether any of its failed attempts may have taken effect.
package routing
