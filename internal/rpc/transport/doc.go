// Package transport carries unary calls and one-way messages between processes, multiplexed as
// checksummed frames on connections that are upgraded from HTTP/1.1.
//
// A Method names an RPC and its Lane. A Server dispatches methods to handlers. A Pool holds one
// lazily dialed connection per Target and Lane, so that bulk data never queues in front of
// consensus messages.
//
// Invariants:
//   - An error that wraps ErrNotSent means that no handler ran. An error that wraps ErrNoReply
//     means that the effect is unknown. The package never resends a request.
//   - A remote Call returns when its context ends, and Send never blocks, in every socket state.
//   - Queued bytes per connection, and running handlers per connection and per lane, are bounded.
//   - A decoded message aliases a buffer that is never reused, except WithPooledRequest. A local call
//     passes pointers, so nobody modifies a request or a response after handing it over.
//   - An idle connection has one goroutine on each side, one 4 KiB buffer and no periodic timer.
//
// frame.go defines the wire format, upgrade.go the handshake, liveness.go the failure detector and
// traffic.go the counters of sent messages. tracedcall.go carries a tracing.Trace across a call.
package transport
