# On an idle cluster, an aborted commit kept purged bytes in the bundle log (L92)

A lead of a model-made tester, reproduced in the simulator. A purge was the last commit, and a transaction was aborted before the next erasure pass. After 30 minutes a purged inline body was still in the bundle log of all three nodes.

**Cause.** A segment is removed once the bundle floor is above the snapshot of each of its batches. The aborted batch had the newest version as its snapshot, and the floor never exceeds that version. So its whole segment stayed until the next commit.

**Fix.** If the floor has reached the newest version, the erasure pass appends such batches again, and removes their old segments. A holder cannot tell an aborted batch from one that will still commit, so none is dropped.

**Rejected on paper.** An empty commit: an idle cluster's version would change without a request, and each pass would have to repeat it.

**Cost.** One sync for each copied batch, only on an idle cluster and only from a segment that also has older batches. No format changes.

**Tests.** `TestAbortedCommitOfAnIdleClusterKeepsNoPurgedBytes` fails without the fix. `TestErasureRelocatesTheBatchesAtTheFloorOfAnIdleCluster` reads the copy after a power loss.
