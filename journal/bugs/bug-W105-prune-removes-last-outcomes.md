# W105: a prune removed the aborts that followed a retained snapshot

**Found by** a model-made tester, by reading. On real processes, a revert without a change took a version, a follower saved a snapshot there, and a chosen id was resolved as aborted.
After later runs and `--keep 2`, a restore at a time after the abort let that id commit.

**Cause.** `last-outcomes.V` has the name of the log's end, which preceded the snapshot. The prune removed it with the earlier snapshot, unless it was the newest such file.

**Fix.** The last of these files before each retained snapshot stays.

**Cost.** At most one needless small file for each snapshot.

**Test.** `TestPruneRetainsTheAbortsAfterASnapshotWithoutAChange`. On real processes the id now stays aborted.
