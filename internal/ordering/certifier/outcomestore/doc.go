// Package outcomestore maps transaction ids to decisions: recent ones in memory tables, and all of
// them in immutable sorted files, called runs.
//
// Invariants:
//   - A decision is visible exactly while its version is at or above the floor of its kind of id.
//     When it is physically dropped has no effect on any answer.
//   - The store has no manifest. Its owner makes the list of runs durable, atomically with its own
//     state, before the store switches to that list and deletes any file.
//   - Every byte that is read from a run is verified against a checksum.
//
// Runs sort generated ids by their embedded snapshot, so a lookup needs no filter and usually reads
// one block. Ids that callers chose go through a Bloom filter for each run.
package outcomestore
