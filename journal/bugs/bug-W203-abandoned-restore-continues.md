# W203: an abandoned restore fenced the cluster again, and continued

**Found by** a model-made tester of [W200's fix](bug-W200-restore-verifies-behind-no-fence.md), who paused whole restores on real processes and ran `restore --abandon`. Of 14 restores, 2 continued after "Abandoned the restore",
and 1 claimed that the cluster stayed unavailable while it served. One of the two restored beside a put that had been acknowledged meanwhile, failed its comparison, and left the cluster fenced.
By reading, it would have overwritten that put if the backup had had its key.

**Cause.** After the verification the run checked its fence, jumped the versions, and began the fence again at the new version. That request fails only if a fence has ended above its snapshot.
An abandonment before the jump or the next commit ends at or below it.

**Fix.** A run begins at most one fence, and afterward only checks it. `--abandon` looks for the marker again after it has ended a fence without one, since a run can put it in between; that race is from reading, and has no test of its own.
The error mentions the unavailable cluster only if the fence is not known to have ended.

**Remains.** A marker that commits after both looks stays, without a fence or an object, until another `--abandon`. An abandonment just before the jump does not prevent it.

**Test.** `TestAbandonedWholeRestoreBeginsNoFurtherFence`, with a planted defect.
