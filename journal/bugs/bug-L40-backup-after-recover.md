# A backup after a recovery omitted retained versions

Found by a model-made check of a restored cluster's history. After `cluster recover`, every backup succeeded, and the restored cluster reported some retained objects as erased.

**Cause.** The backup reads a replaced body at the version before its replacement. For the last commits that the recovery kept, [that version is refused](bug-W25-past-unreadable-after-recover.md).
The backup took each `snapshot_too_old` for an expiry since the export.

**Fix.** A refusal is no longer evidence. The backup scans the key's versions, and marks the body erased only if the cluster no longer lists the object. Otherwise it reads at the version that the scan names,
which is the alias, and fails if that is refused too. The export also includes the kept versions, so the restored cluster serves them.

**Rejected.** Telling refusals apart by their messages: a new kind would again count as an erasure.

**Cost.** One scan for each body that expires during a backup. A backup of a 0.5.0 cluster with such a body now fails instead of omitting it.

**Test.** `TestHistoryAroundTheCommitsThatARecoveryKeptIsReadableAndRestored` fails without the backup's part of the fix. Its first form passed without it, because all objects had one body.
The reproduction script `backup-erases-history-after-recover` still showed the bug with only the narrower interval (7 files), and passes now.
