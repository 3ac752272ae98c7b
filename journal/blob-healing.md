# Repair and collection of blobs

These choices rest on reasoning and on the package's fault tests, not on measurements.

## Fencing without a lock

A joining node must not miss a write that was in flight when the group's epoch changed. The options were to drain
writes before answering an inventory, or to check the epoch a second time after the item is in the inventory and refuse
the acknowledgement if it has changed. The second needs no lock, and a stalled write cannot block repair.

A joining node needs `len(members)-write_quorum+1` inventories, but copies from every reachable member: with a write
quorum of three the minimum is one member, which may have dropped a damaged copy.

## Comparing inventories

Members exchange a count and a hash for each bucket of 1,024 lease epochs (or snapshots, for batches), and list only
the buckets that differ. Chunk digests are recomputed for changed buckets; updating them on each write would need an
index lookup per chunk to detect duplicates. Known cost: a bulk load falls into one bucket, so one missing chunk lists
all of that load, at 16 bytes per id.

The first version repeated a comparison every 4 s while any member was down, and counted writes in flight as missing.
It now waits for the member's return, and looks again after 100 ms before it reports a group as incomplete.

## Keeping garbage deleted

A member that missed a sweep offers the garbage to the others. A per-group "swept below" watermark would stop that, but
would also block the repair of live chunks from that member until the next sweep. Tombstones block exactly the swept
ids. They expire after a day of log time; garbage that returns later is deleted by the next sweep.

## Reads after a restart

The power-loss test failed once in about 60 runs: a read tried each holder once, and the two that had the batch were
still in their dial backoff. Reads now repeat their attempts for up to 2 s after a connection failure.

## A crash of the race detector

One `-race` run died with a segmentation fault while a `testing/synctest` timer fired. The Go 1.26.8 runtime shares one race
context among all timers of a bubble, and runs an already expired channel timer on the goroutine that receives from it.
The repair loop called `time.After(0)` on several goroutines at once, which is the likely cause. It no longer does.
