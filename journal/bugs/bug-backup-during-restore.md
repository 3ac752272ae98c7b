# Backups and restores that met each other, a bad disk or another client

A model-made test of the operator's tools found these on real processes, except the last two, which it found by reading.

| Failure | Cause | Fix | Test |
|---|---|---|---|
| A transient EIO on `manifest` deleted the latest version | A damaged manifest counted as absent | It is [kept](bug-L14-backup-destroys-versions.md), and gets its version's name once it reads | `TestUpdateSurvivesAnyUnreadableFile` |
| One unreadable pack or body failed every update | EIO was not classified as damage | The update fetches its objects again | The same |
| `--keep` removed the version that a restore was reading | Nothing recorded a reader | The restore leaves `restoring.V.CLUSTER` until it ends. A shared lock would not outlast an interruption | `TestUnfinishedRestoreRetainsItsVersionAndIsNotSaved` |
| A half-restored cluster was saved as a complete version | `backup` ignored the marker | It refuses. A rerun of `restore` continues the version that the marker names | The same |
| After an update filled the disk, every later one failed | Files were removed only after a success | A rerun that gets ENOSPC removes the unnamed files and starts again | `TestUpdateReclaimsTheFilesThatFilledItsDisk` |
| A pack with much metadata could never be restored | It was always one transaction | It is halved on `too_large` | `TestRestoreSplitsAPackThatExceedsTheMemoryOfARequest` |
| A resumed restore reverted another client's delete | An absent key counted as not yet restored | Each transaction of the restore also puts a receipt | `TestRestoreReportsAndKeepsTheDeletesOfOtherClients` |
| A resumed `--replace` omitted commits from before the command | It continued at the checkpoint's version | It takes the latest version | `TestResumedUpdateSavesTheLatestVersion` |
| A duplicate of a large body could be copied from a key that another client had overwritten | The source was not read | The transaction compares it first | None |

The tester's script for each of the first seven passes. That for the unreadable pack needed the new name of the pack directory.

Cost: one more read and one empty object for each transaction of a restore. A restore from a read-only directory cannot hold its
version, and warns.
