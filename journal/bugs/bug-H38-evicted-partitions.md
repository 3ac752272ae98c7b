# Searches evicted a partition, and an evicted one never returned

**Found by** a model-made tester, with the reproduction scripts `search-tables-evict-partition` and `evicted-partition-never-splits`. All tenants of a partition lost search for good, under a healthy status.
This also covers KH13, in which one tenant's long keys stop the searches of its neighbors.

## Search tables

A table kept the root of the whole partition, and was charged only for its scope. Eleven unchanged scopes kept eleven old copies of another tenant's keys.
A table and its overlays now keep a pruned tree with only the leaves of their scope. Those can still be replaced copies, so a full heap also drops all tables before it evicts anything.

## Evicted partitions

The planner split and moved only current partitions, by object count. An evicted one is never current, and after a restart it reported neither a count nor a split key.

A builder now reports the memory of each partition, its limit, and an obstacle: the reason for which a partition does not advance. At an eviction it takes a split key from the keys that it had, or that its scan had read.
That key is a bound of the tenant that holds the median of the memory.

| Case | The planner |
|---|---|
| The key separates tenants | Splits, also on one node. Repeated splits isolate the tenant that does not fit |
| The key divides a tenant | Splits only if another node has room, and moves a part there |
| The partition held under an eighth of the limit | Does not split, which bounds the number of partitions. It moves it if it fits elsewhere |

A move for balance needs free memory on its target, and no merge creates a partition of an eighth of the limit. Both would otherwise undo the repair.
A partition that loads again counts with its size at the eviction, so it is the next victim too, and its neighbors keep answering. [H79](bug-H79-empty-partitions-stay-evicted.md) limits this rule.

`cluster status` has a problem for an evicted partition at once, and for one that has waited 30 s for its disk or its shards. A suspended rebuild and unreadable bodies are notices.

| Option | Verdict |
|---|---|
| Move first, and split only if that fails | Rejected on paper. Two nodes with busy heaps would pass the partition back and forth |
| A notice instead of a problem | Rejected. No alert fires for a notice, and searches are refused |
| Pages on disk | Not built; see [the earlier entry](../index-memory-pressure.md) |

**Cost.** `healthy` is false while a partition is evicted, so a rolling restart that waits for it must look at `tolerated_failures`. The neighbors of a tenant that does not fit are refused until the splits have isolated it.
A neighbor stays with it if the partition is below an eighth of the limit. The new report fields are ignored by 0.5.0 and never stored; a leader of 0.5.0 behaves as before.

**Tests.** `TestOverlayKeepsOnlyTheLeavesOfItsScope`, `TestEvictedPartitionSplitsOverOtherNodes` and `TestTenantThatFitsNowhereStopsOnlyItsOwnSearches` failed before. Both scripts pass.
