# The date of a delayed write matched after a restore

**Found by** a model-made test of recent fixes. A put waited 2 s for a turn while a backup took its snapshot. After the restore, its date gave 304 for the previous body, and spliced a download.

**Cause.** A gateway sets the change time before its waits. [Restores and forced recoveries](bug-W8-shared-date.md) assumed that a commit ends within the next second.

**Fix.** They now allow 5 s, which covers the timeout of a small commit. Setting the time after the waits was rejected: the bundle that holds it is stored during them.

**Tests.** `TestDateOfASmallCommitThatWaitsAcrossABackupDoesNotMatch` failed before, and the reproduction script `delayed-write-across-backup-matches-date` passes.
Two tests of forced recoveries now write their objects 6 s apart instead of 5 s.

**Cost.** Objects from the last 6 s, not 2 s, count as modified since their own date.

**Still open.** A large commit may take a minute: `TestKnownIssueDateOfALargeCommitThatWaitsAcrossABackup`. That was not run on real processes.
A margin of a minute would close it, but every object from that minute would fail `If-Unmodified-Since` with its own date.
