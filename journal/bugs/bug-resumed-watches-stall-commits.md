# Resumed watches stopped all commits

**Found by** a model-made tester. 4,500 watches of 1,000 folders resumed from 60,000 commits ago, and another tenant committed nothing for seconds.

**Cause.** Only reads of the stored journal were paced. Each of these scanned the commits in memory, on its own goroutine, and the scheduler has no priorities.
The old pacer also let every read proceed after 1 s, so it bounded nothing under a backlog.

**Fix.** A read that starts over 2,048 versions back, or in a stored block, waits for one of a node's slots, in turns by tenant. It pays its time to the
[background budget](../background-budget.md), and gets `unavailable` if its request ends first. The separate pacer is gone.

| Three nodes with 2 processors | Longest gap in commits | Watches that caught up |
|---|---|---|
| 0.6.0 | 4.7 s | All, in 12.5 s |
| With the tolerance of maintenance | 0.2 s | 641, in 30 s |
| With a tolerance of 1 ms, and proportional growth | 0.2 s | All, in 15.6 s |
| The same, twice, while other work kept the load average at 70 to 80 | 0.2 s | 698 in 30 s; 4,159 in 100 s |
| With a tolerance for noise, at 60 | 0.2 s | All, in 35.8 s |

The second and fourth rows passed the reproduction, and were useless: noise kept the share at its floor of 1/24 of the processors.

**What remains.** Each watch still scans every commit, about 10 ms here. An index of the commits in memory by folder would remove that.

**Test.** `TestOnlyReadersOfOldChangesWaitForTheBudget`.
