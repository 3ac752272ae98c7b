// Package publicapi serves the public schema over its three protocols: the framed protocol of the
// Go client, gRPC, and JSON over HTTP. It also streams bodies over plain HTTP.
//
// Invariants:
//   - Each method is routed once, behind its entry in rules, and behaves the same on every protocol.
//     The plain HTTP calls use those routed methods too. No other package checks a right or a prefix
//     for an RPC.
//   - A call reserves memory before its request is read, decompressed or decoded, and holds it until
//     its response is written.
//   - Only root may call a method that has no rule.
//   - A plain HTTP write commits only after its whole body has arrived.
package publicapi
