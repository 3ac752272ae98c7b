# An import of long keys took a small node past its memory limit

**Found by** a model-made review, which doubted an earlier peak of 503 MiB. Four clients stored 400,000 random keys of 960 bytes with short texts on one node with `--memory-mib 512`.
Anonymous resident memory, sampled every 50 ms, peaked at 564 MiB in one run of 0.5.0.

**Cause.** The indexes could always grow to a quarter of the memory. In a heap profile they had 117 MB, beside 78 MB of conflict history and over 150 MB of log records and requests. Each part was within its own budget.

**Fix.** While the live heap exceeds 11/16 of the limit, the indexes wait up to 5 s after each growth by a 64th of it.

| Build | Peak anonymous MiB, four runs |
|---|---|
| Before | 509 to 522 |
| A wait before every round | 444 to 470 |
| A wait after each growth (chosen) | 460 to 481 |

The first form was rejected: on a node whose heap is always that full, every round and every page of a scan would take 5 s.

**Cost.** The index lags during such a burst. **What remains.** With the 51 MiB of mapped files, which the kernel can reclaim, the peak is 518 to 529 MiB. No run had a cgroup limit.

**Test.** `TestOverloadedHeapSlowsOnlyAGrowingIndex` checks the wait. No test measures the process.
