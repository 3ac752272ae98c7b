// Package simnet is an in-memory network with partitions, delay and resets, for tests.
//
// Invariants:
//   - A connection behaves like TCP: bytes arrive in order and at most once, buffers are bounded,
//     and deadlines are honored.
//   - Every wait is durable under testing/synctest, so simulated time advances while connections
//     block. The package starts no goroutine that outlives a call.
//   - A blocked direction is silent: data, closes and dials wait until it is unblocked.
package simnet
