# Beside two dead nodes, deletes freed no full disk (H83)

Found by a model-made tester, as a regression of [L30's fix](bug-L30-wrong-replica-deletes-bodies.md). Five nodes had full disks, and two died. After the delete of nine tenths
of the objects, puts still got `no_space`, nothing was repaired, and the status did not name the collection.

**Cause.** A cycle. The collector needs two scans of each shard. A shard with both dead nodes had one replica, its repair needed a node with free space, and only the collector frees that.

**Fix.** A shard with one working replica may get its second on a full node. That node takes one such shard at a time, and only if half of its reserve stays free.
Descriptors are small beside bodies, so that usually fits. Journal backfills had no check of space at all, and would have followed the shard into the reserve. They now stop above it.

After three failed cycles, or one timeout, the status has a notice with the error and the remedy.

**Rejected.** Accepting one scan once the other replicas have failed brings L30 back. A collection of the other shards alone is impossible, since any key may reference any chunk.

**Costs and limits.** A full node copies no journal, so it may lack older changes until it has space or they expire. If no disk has half of its reserve and the shard's size free, the operator
must start a node, add one or free space, as the notice says. Deletes need that last half.

**Tests.** `TestDeletesFreeFullDisksBesideTwoDeadNodes` fails without the fix, and covers the notice. `TestOnlyTheSecondWorkingReplicaIsCopiedIntoTheReserve` covers the bounds.
In the tester's script, puts resumed 8 s after the delete, in both of two runs.
