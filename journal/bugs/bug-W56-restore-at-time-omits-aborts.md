# W56: `restore --at TIME` omitted aborts from before that time

**Found by** a model-made tester, as another trigger of W60. An id that `outcome --resolve` had aborted committed in the restored cluster, and replaced an object.

**Cause.** An abort after a commit is in the segment of the next commit, and in `last-outcomes` only until a later abort replaces that file. The chain ended before that segment.

**Fix.** A state that a time selects also takes the decisions before the next commit from that commit's segment. If the segment is damaged or has no outcomes, unknown chosen ids are suspended.
The first attempt looked only at versions between the two commits, and its test passed without the fix: an abort has no version of its own, and the test's abort was in the first segment. The tester's script showed both.

A second tester found two more triggers. A run that resumed without `--at` lost the time, and now takes it from the marker. A later log replaced the one `last-outcomes`, which now has a version in its name, and is pruned with its snapshot.

**Tests.** `TestRestoreAtATimeHasTheAbortsBeforeIt`, `TestResumedRestoreHasTheAbortAtTheEndOfAnEarlierLog`. The script passes, also with `--quick`.
