// Package feed distributes the commit order from the voters to the shard replicas.
//
// A replica long-polls any voter with its key ranges and a version. It receives a reference to the
// bundle of each later commit that may write into those ranges, and the version through which that
// list is complete. Nothing is broadcast: an idle replica hears of progress when its poll times
// out, or at once when it names a version that a read is waiting for.
//
// Invariants:
//   - A page lists every commit in (after, Through] that writes into the ranges. It may list others.
//   - Every voter serves the same commits, so a replica may switch voters between any two polls.
package feed
