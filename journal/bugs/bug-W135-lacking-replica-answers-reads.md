# Replicas that were recorded as lacking keys still answered reads (W135)

Seen by a model-made tester of [L87's fix](bug-L87-two-wrong-replicas.md). Two replicas answered `not_found` for objects that the third had, although each had stored that it lacks keys. `tolerated_failures` counted them.
By reading, a rewind also dropped their records, which a test then showed.

**Cause.** Only probes and removals used the record. A rewind writes a new directory.

**Fix.** A replica refuses gets, listings, usage and history in its lacking ranges, so the reader gets them from another replica, or `unavailable`. It counts as no copy in the tolerance, and the status names it. A rewind copies the record.

Each collection also records where every other replica lacks keys or has left the cluster. There the replica answers again, so that the rest stays readable after `cluster remove --accept-data-loss`.

**Cost.** While two replicas of a shard lack keys, the third serves all of its reads, and its failure stops them. If a replica had surplus keys instead, which no known bug causes, all reads would go to it. The record has one more field.

**What remains of W86.** Reads are wrong until the first collection has compared the replicas, and on a node of 0.5.0. Search uses indexes that may have been built from them. Two equal wrong replicas still need an operator.

**Tests.** `TestWrongReplicasRefuseReads`, `TestReplicaRefusesReadsOfLackingRangesThatHaveASource`, `TestToleranceCountsNoReplicaThatLacksKeys` and `TestRewindKeepsTheDifferenceRecord` fail without the fix.
`TestRangeIsSourcelessOnceNoMemberMayHaveAllKeys` covers the exception. On three processes with two planted stores, every node returned all documents and the tolerance was 0.
Without the third node a read got 503, and after `cluster remove --accept-data-loss` an intact key got 200.
