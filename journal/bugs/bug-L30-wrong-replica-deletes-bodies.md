# One wrong replica made the collector delete every body (L30)

Found by a model-made tester. After a purge, one node started with a damaged store manifest. It answered `not_found` for another tenant's objects under a healthy status,
and the next collection deleted their bodies on all three nodes.

**Cause.** Three mistakes met.

1. `RetireFiles`, which the erasure pass calls, opened an empty journal block and never set its `Through`.
2. If a commit arrived during that write, the next block got `After` 0. It claimed every commit since the start, so its replay made an empty store count as complete.
3. The collector took the marks of one replica for each shard.

**Fix.** A block is validated when it is appended, written and read: `1 <= After <= Through`, with ascending commits in between. An invalid stored block counts as damage.

Disks of 0.5.0 hold both invalid forms, and `boundsRepairer` corrects them during the scan. `Through` 0 becomes `After`. `After` 0 becomes the version of the empty block before it.
If a trim has removed that block, the store's checkpoint is at or above it, and takes its place. Without a checkpoint the block covers nothing. No format changes.

Every reachable replica now marks, and a chunk stays if any marks it. A cycle fails unless two replicas have scanned each key, or the only one of its shard.

**Rejected.** Ignoring the invalid blocks, as first suggested, would drop the commits of the second form, which a single node has nowhere else. Two chosen replicas instead of all
would both be wrong once a wrong one had seeded a new one. Comparing the replicas' marks tells nothing, because their floors differ.

**Costs and limits.** A collection reads three times as many descriptors, and its marks take three times the memory. Nothing is collected while two of a shard's three replicas are down.
A cycle used to end after an hour with nothing kept, so its timeout now doubles whenever it is exceeded. A leader on 0.5.0 still trusts one replica during a rolling upgrade.
A replica that 0.5.0 has already made empty is [found by the next collection](bug-W84-emptied-replica-not-detected.md).

**Tests.** `TestCollectionWithOneWrongReplica` plants an empty and a stale replica, and loses the bodies with the old collector. `TestMarkingFailsWithTheScanOfOneReplica`,
`TestZeroAfterBlockDoesNotContinueAnEmptyStore` and `TestInvalidBlocksAreNeitherWrittenNorReplayed` cover the parts. The reproduction script `purge-then-damage-loses-objects` passes,
also when 0.5.0 writes the blocks and the fixed build restarts on them. Its first run was a setup error, because a Go module was not yet downloaded.

**Progress of a cycle.** A later review left that as it is. Marks are valid only while their pin has not lapsed, and a cycle fails when it may have, or when the leader changes. So there is nothing that a later cycle could keep.
A new leader starts again at one hour. The status now [names a timeout](bug-H83-full-disks-never-collected.md).
