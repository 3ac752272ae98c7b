# KS4: a purge left the names of deleted keys in the Raft log

**Found by** a model-made reading of the manual, which admitted it. In the simulation, 300 deleted and purged names were still in every voter's first segment after two hours, and in no other file.

**Cause.** Compaction removes only whole segments of 32 MiB, which a quiet cluster takes long to fill, and their files are then reused.

**Fix.** Each pass of the erasure that follows a purge makes the voter start a new segment, and reuse no earlier file. The next compaction removes them. The log's own writer rotates, before a batch, as it does
for a full segment. A nearly full disk skips this, since the log must not wait for space.

**What remains.**

| Place | Why |
|---|---|
| Bounds of stripes and index partitions | They are in the cluster map. Page bounds are [recomputed](../verified-erasure.md) since 0.7.0 |
| Quarantined files, `dropped-history-*` | They may be the only copy of other keys, and a damaged file cannot be rewritten without a part of it. A quarantined shard store is removed once it is replaced |
| Backups | The cluster has no access to them |
| Keys that an object was moved or copied to or from | They may belong to another tenant, whose retention a purge of this prefix must not override |
| The audit log | It names the purged prefix, which is its purpose |

**The bounds are still open, although a fix is possible.** After 40 folders were purged on one simulated node, `WaitForErasure` returned with folder names in the voter's checkpoint and both identity files
(`TestKnownIssueBoundOfAStripeKeepsAPurgedName`). A bound is usually a whole folder name, and empty stripes merge only while there are too many. These options come from reading; none was built.

| Option | Against |
|---|---|
| Bounds without names | A range needs an order-preserving bound. Cutting its last segment short leaves the names of its ancestors |
| Remove every bound under the purged prefix | A purge that leaves current objects, such as `--all`, would merge and copy all their stripes |
| Remove every bound that starts no live key | Ordinary moves and deletes leave such bounds, and each removal costs six nodes a checkpoint |
| **A replica reports each bound under a purge that starts no live key, with a successor from the next live key, and releases the purge only once it is gone** | The one to build. The planner must dissolve a shard whose last stripe goes, or `purge --wait` never ends. Two index partitions must exchange a range without a merge, which may exceed their memory |

**Cost.** For 48 hours after a purge, a voter allocates a new segment at most every five minutes. Not measured.

**Test.** `TestPurgeErasesTheNamesOfDeletedKeys`. It was not run on real processes.
