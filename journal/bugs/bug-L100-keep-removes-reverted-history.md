# L100: `--keep` removed the only copy of the commits that a revert had dropped

**Found by** a model-made tester, by reading. On real processes, a node under `backup --follow --keep 1` was reverted to a disk image. The follower noticed, took a snapshot, and pruned the log with ten acknowledged commits.

**Cause.** `--keep` spared a snapshot only across a version jump, and a revert makes none. A scheduled `backup` never compared commits, and at the same version it replaced the manifest.

**Fix.** A run that finds the cluster below the last saved version writes the empty file `reverted.V` for the latest snapshot. Each snapshot first compares the last saved commit with the cluster's, and does the same after a difference.
`--keep` spares that snapshot and its log until `--remove V`. A snapshot is refused while the cluster has another commit at that version and no later one.

**Rejected.** A field in the next manifest: the run that sees the revert is often refused, and the journal no longer shows it to the next one.

**Past the journal retention,** which is 10 minutes by default, the cluster no longer has that commit. The snapshot then takes its newest object at or below the last saved version, and looks its write up in the previous snapshot or in the log.
If any object has a reused version, that one has. This reads one segment, or a logarithmic number of tables (`TestKeepNoticesARevertPastTheJournalRetention`). Comparing change times with the time of the snapshot was rejected: a wrong clock would spare every snapshot.

The lookup in a snapshot at first ignored the change time. A model-made tester repeated a dropped move after the revert, or restored one prefix. The object then equalled the saved one, and `--keep 1` removed the snapshot.
The two stored change times must now be equal too, unless one is absent (`TestKeepNoticesARevertAfterARepeatedMove`). That depends on no clock. The saved versions of the objects were rejected for this, since a snapshot of 0.5.0 has none.
Another model-made tester found that the lookup in the log still ignored the change time. Both now make the same comparison (`TestKeepNoticesARevertAfterARepeatedMoveInTheLog`).
That tester also ran `cluster resume` between the revert and the backup. The lookup skipped every object from before a jump, although `--keep` expires the snapshots before a resumption. It now skips only a jump that the backup has passed
(`TestKeepNoticesARevertBeforeAResumption`). After a recovery that has dropped the snapshot's version, it may write the file for that snapshot, which is retained in any case.

**Remains.** If every object of a reused version has been replaced or deleted by then, the cluster equals one that was never reverted and made the same later writes. The snapshot then expires like any other
(`TestKnownIssueKeepMissesARevertWhoseReusedVersionsHaveNoObjectLeft`). The `--keep` of 0.5.0 ignores the file.
So no rule over the present data can tell the two apart. A cluster could, if it kept the first version of each leader's term with a random id beyond its journal. That needs a new replicated table and a new call, and was not tried.

**Cost.** Each snapshot reads the last segment and makes one more watch request, and fails if that does. A refused run writes one file.

**Test.** `TestKeepRetainsTheHistoryThatARevertDropped`. On real processes, the dropped version now restores, also after a refused run. Updates after a purge, and of a cluster of 0.5.0, wrote no such file.
