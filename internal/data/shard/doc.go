// Package shard keeps the versioned map from keys to descriptors, and reads it anywhere in the cluster.
//
// A node has one Replica for all ranges that the cluster map assigns to it, with one applied
// version, one store and one change journal. It knows shards only as the peers of its
// ranges. The replica follows the feed, appends each commit to the journal and applies it to the
// store. Below the feed floor it reads the commits from the journals of its peers. A Router sends each read to a replica that holds its keys.
//
// A range is tracked while the replica applies its commits, and held once its earlier history is
// there too. A range that is tracked and not held is being imported from a peer, and is current
// once it has its values at the version of that import. Once it is held, the replica copies the retained journal entries that it lacks into a backfill.
//
// Under a retention, the store also has rows for each held range; see package retention. They answer the reads below
// the floors. Every replica receives and journals the commits of keyspace.RetentionRange, even if it does not track that.
//
// Invariants:
//   - A replica answers at a version only if it is complete through that version, and both before
//     and after the read the whole range is held, or current at that version, and no floor there is above the version.
//   - No commit is skipped in a tracked range. The applied version jumps only when nothing is tracked.
//   - A range is reported as held only after a checkpoint lists it, and its data is dropped only
//     after a checkpoint omits it. Every journal block after a checkpoint covers its held ranges.
//   - A held range is given up only when another replica is known to hold it. After a move, f+1 must hold it with its journal.
//   - The floor of a range is 0 while it is imported, and afterward at least its source's floor.
package shard
