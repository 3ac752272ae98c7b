# L140: a follower continued its log on a reverted cluster that had idled at the last saved version

**Found by** a model-made review of [L100's fix](bug-L100-keep-removes-reverted-history.md). A node was reverted to a disk image, made as many commits as it had lost, and was idle for the journal retention.
A new follower reported its commits as saved, and the backup restored the dropped objects instead of the cluster's.

**Cause.** A follower compares the last saved commit with the cluster's. Past the journal retention it cannot, and it relied on the watch to fail with `journal_truncated`. A journal that starts exactly after that commit serves the watch.

**Fix.** In that case the follower first lists the objects, and looks the newest one at or below the last saved version up in the backup, as a snapshot does for L100. After a difference it writes `reverted.V`, and takes a new snapshot.
If the cluster has no later version, it exits with an error.

**Rejected.** A gap and a new snapshot whenever the commit cannot be compared. Each restart or store error of a follower on a quiet cluster would then make the commits of its downtime unrestorable, and expire a snapshot early under `--keep N`.

**Remains.** If no object of a reused version exists, as after deletes only, the listing shows no difference. The log is then continued, and restores wrongly until the next snapshot
(`TestKnownIssueFollowerMissesARevertWhoseReusedVersionsAreDeletes`). By reading, so does a follower whose process is suspended from before the revert until after the idle period, if its watch never fails. Under SIGSTOP it did fail, and a tester's follower detected the revert in 5 of 5 runs.

**Cost.** One listing of all objects when a follower starts or retries after the cluster has been idle for the journal retention.

**Tests.** `TestFollowerNoticesARevertThatHasIdledAtTheLastSavedVersion`, which also requires a log without a gap if there was no revert, and `TestMarkerOfAStoppedRestoreIsNoRevertAfterAnIdlePeriod`.
On real processes, release 0.5.0 and the code before the fix restored the dropped objects, and the fix the cluster's. One run each.
