// Package query answers path, prefix and full-text searches from index generations.
//
// A Coordinator on any node splits a search by index partition, chooses one version, and merges the
// answers. Serve answers for the partitions in one node's catalog.
//
// Invariants:
//   - An answer, an empty one too, equals a scan of the store at the version that it states. A
//     partition that cannot answer for its whole part of the scope at that version fails the search.
//   - All pages of an answer have one version. The page token holds all the state of the answer.
//   - The number, the queueing time and the duration of evaluations are bounded.
package query
