# Partitions stayed evicted after their objects were deleted

**Found by** a model-made tester of the fix of [H38](bug-H38-evicted-partitions.md), which caused it, with the reproduction script `empty-partitions-stay-evicted`.
A node of 512 MiB imported 450,000 long keys. Three minutes after 350,000 were deleted, searches were still refused.

**Cause.** A partition that loads again counts with its size at the eviction. With a full heap and seven such partitions, one was always loading, so each eviction hit a partition that held nothing.
Nothing was freed, and the resident partitions could not apply the deletions. The log showed an eviction every 3 s with a constant total.

**Fix.** The recorded size counts only if the loading partitions together hold the bytes that must be freed. Otherwise the largest resident partition is evicted.

| Option | Verdict |
|---|---|
| Ignore the recorded size | Rejected. A tenant that does not fit would evict its neighbors at each attempt, which was H38 |
| Let a scan read its first page despite a full heap | Rejected on paper. It frees only empty partitions, and the resident ones stay blocked |

**Cost.** If the heap is full without the loading partitions, a resident one is evicted, as before H38.

**Test.** `TestFullHeapEvictsALoadingPartitionOnlyIfThatFreesEnough` failed before. The script, with 300,000 keys, showed the bug before the fix. With it and 450,000 keys, searches answered 72 s after the deletion, or 48 s with `--tenants`;
the tester measured 41 and 65 s for a restart, and 9 s before H38.
