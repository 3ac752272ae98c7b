# A record of 64 ranges delays all commits, and large commits have no deadline

**Found by** a model-made reading of the code. **Open.**

## 64 ranges

A record with at most 64 reads is checked in the certifier's serial stage ([large-records.md](large-records.md)). Each range moves the recent names of its ancestor folders into the tree.
With 16 ancestors for each range and 1,000 recent names in each, the 64 checks inserted 40 MB and took 198 ms on a busy machine. The aim is 25 ms.
This was measured on the conflict history alone, not in a cluster.

The fix to try is to bound the names that wait outside the tree along a path, and not only in each folder. `TestKnownIssueRangesOfOneOrdinaryRecordIndexAMillionNames` shows the work.

## No overall deadline

Only a small commit has the limit of 4.8 s. One with over 1 MiB, over 1,000 writes, a recursive write or a listing dependency has only the timeouts of its stages and its caller's deadline.

No late answer was reproduced, so there is no test. Commits of 1,000 and of 1,001 writes both failed after 2.0 s with all disks stalled, and after 3.8 s with syncs of 1.8 s.
The fix to try is a deadline that grows with the expanded size of the commit.
