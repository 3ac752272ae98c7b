# L57 and H28: a second run of a restore began it again

**Found by** a model-made tester. `restore --prefix --overwrite` lost its cluster just after ending its fence, and said to run it again. The rerun reverted an acknowledged
overwrite and deleted a new key. A resumed run that another one overtook did the same, and for a whole restore it fenced the live cluster and left it so.

**Cause.** Only the active fence identified a restore, and all runs had the same source. Each run decided once, before hours of verification, whether it was resuming.

**Fix.** The source of a prefix's fence has a random id, and the restore has a hidden record (`keyspace.RestoreRecord`).

| Step | Guard |
|---|---|
| Begin the fence | Only a run that has seen no fence of its restore. The request states the version of its checks, and the leader refuses it if an overlapping fence has ended since |
| Start the record | One transaction checks the destination for all runs, and stores `running` or `stopped` |
| Write | Each transaction reads the record, and so conflicts with its end |
| End | The record ends before the fence. A run that finds it ended only ends that fence |
| The same command, later | It finds the finished record and compares: exit code 0 if the prefix equals the backup, else 4. `--repeat-after V` begins another restore |

A whole restore keeps its marker. Its fence requests state their versions too, an absent marker ends the run, and the deletes of hidden keys before the marker check the
fence, since the marker is also absent after the end. A run that was interrupted at its end does not begin again in a cluster that clients have emptied.

| Rejected | Why |
|---|---|
| A final file in the backup | A backup may be read-only |
| The source in the map's ended fence | The map keeps 32. A script that restores 100 tenants and is run again would undo the writes of 68 |
| The command acknowledges the end, after which a run is a new restore | A kill or a lost terminal after the acknowledgment has the same effect |
| A flag `--repeat` without a version | The rerun of that command would be the same bug |
| Matching only the same version | Without `--at`, a rerun selects a newer state of a followed backup |

**Cost.** Two commits for each restore of a prefix, and one hidden key for good. A program that restores one prefix repeatedly needs `--repeat-after`. A leader of 0.5.0 ignores
the version in a fence request, so a late request can then fence a prefix until the next run; the record still prevents the writes. The command of 0.5.0 keeps its bug.

**Tests.** `TestFinishedPrefixRestoreOnlyConfirmsItself`, `TestOverlappingPrefixRunUndoesNoLaterWrite`, `TestAbandonedPrefixRestoreWritesNothingMore`, `TestFenceWithoutARecordIsResumed`,
`TestOvertakenWholeRunLeavesTheClusterAvailable`, `TestDelayedFenceRequestHasNoEffect`, `TestRestoreResumesAfterTheDeleteOfItsMarker`.

**Scripts.** The reproduction scripts `prefix-restore-interrupted-at-its-end-runs-again`, `repeated-prefix-restore-undoes-later-writes` and `repeated-whole-restore-fences-live-cluster`
passed. So did 32 rounds of two concurrent runs that were killed at random times and run again, half of them against a node of 0.5.0.
