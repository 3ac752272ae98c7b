# L42: a backup claimed history that it lacked

**Found by** a model-made tester. A retention was removed while a backup exported its history. The restored cluster listed a past folder as empty, and `revert` deleted
its 1,000 files.

**Cause.** Pages after the removal had neither the rule nor its rows. The merge of the pages kept the horizon of the first ones.

**Fix.** A page states a removed rule too, with the replica's version as its horizon, and merging only raises horizons. A replica keeps that rule while a pin precedes its
removal. For backups of 0.5.0, the restore uses that an export states the version of each object under a retention. An object without one shows an incomplete export, and
the history of its rules then begins at the snapshot.

**Not repaired.** Such an old backup passes unnoticed if the later pages had no current object, or if an enclosing retention stayed.

**Rejected.** Exporting the history as of the snapshot, despite the removal. Its bodies are unreadable by then, so the backup would have rows without them. The result now
equals a backup that began after the removal.

**Cost.** None in speed or format.

**Tests.** `TestExportClaimsNoHistoryOfARetentionThatWasRemovedBetweenItsPages`, `TestRestoreClaimsNoHistoryThatTheBackupLacks`. The reproduction script
`backup-keeps-horizon-of-removed-retention` passes: the version is refused.
