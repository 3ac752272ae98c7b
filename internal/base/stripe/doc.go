// Package stripe holds the table that assigns every key to a shard, and its encoding.
//
// A stripe is a key range, and a shard is a set of stripes with common replicas. Invariants:
//   - The stripes of a table are in key order, none is empty, and the last ends at keyspace.MaxBound.
//   - The segment boundaries depend only on the stripe that precedes them, so a change of one stripe
//     changes at most two segments.
package stripe
