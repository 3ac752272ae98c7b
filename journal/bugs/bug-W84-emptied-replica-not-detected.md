# A replica that 0.5.0 had made empty kept answering `not_found` (W84)

Left open by the fix of [L30](bug-L30-wrong-replica-deletes-bodies.md), and reproduced in the simulator. Such a replica has checkpointed its empty store, so after the upgrade nothing on its disk is invalid.

**Cause.** Nothing compared replicas.

**Fix.** In a collection every replica scans its shards at one pinned version. Each now also returns the number of keys of each shard, and a sum of hashes of their names and versions.
If two replicas are equal and have more keys than the third, that one is reset like a damaged one, after the same proof that peers have everything. It takes the retentions from its source too.
It then drops all indexes: the first run of the test showed a search that lacked the same objects.

Any other difference is a problem in the status, and cycles repeat until it is gone. Nothing is reset then, because the replica with the most keys may be the only right one.
For that reason a node is also spared if it alone has the most keys of another shard, or was the only one to scan one.

**Costs and limits.** One hash for each key and collection. A new leader runs a cycle, so the replica answers wrongly until the first one after the upgrade. Nodes of 0.5.0 are not compared.
Bodies that 0.5.0 has collected stay lost, and history rows are not compared. A crash between the reset and the drop leaves the indexes, which `quire index drop` replaces.

Two wrong replicas [could copy from each other, and cause a sweep](bug-L87-two-wrong-replicas.md).

**Tests.** `TestReplicaThatLacksKeysIsCopiedAgain` and `TestOnlyAReplicaWithFewerKeysThanTwoEqualOnesIsCopiedAgain`. The first cycle now repairs the planted replica of `TestCollectionWithOneWrongReplica`,
so that test lets the upload leases end before it, and requires that it used that replica's scan. On three real processes, with such a journal planted, the node answered 404 for about 3 s, at a read window of 6 s, and correctly from then on.
