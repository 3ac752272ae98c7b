// Package outlier decides which nodes are slow: up, and much slower than their peers in the network,
// on the disk or in getting processor time. It has no clock, goroutine or I/O.
//
// Invariants:
//   - A node is compared with the median of its peers, so equally slow nodes are not marked.
//   - A node is marked only if the marked and the down nodes together are at most half of each set to
//     which it belongs: the members, the voters, the commit gateways and each shard's replicas.
//   - Within that limit, a mark outlasts its evidence by a hold time, which doubles at each recurrence.
//   - Evidence like that which other nodes had recently must last longer than theirs.
package outlier
