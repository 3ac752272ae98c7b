# L58: a backup saved a half-restored prefix as an ordinary state

**Found by** a model-made tester. A follower saved the commits of a killed prefix restore, and a restore of that backup served 21,998 of 20,000 files. After any whole restore, a `revert`
to a time within an earlier prefix restore deleted 18,002 files.

**Cause.** Fences were only in the cluster map, which no backup has.

**Fix.** The record of [L57](bug-L57-repeated-restore.md) is a hidden key, so snapshots and the log carry it without a new format.

- A whole restore ends its own fence and begins those of the running records in one change of the map. The same prefix restore can then finish in the new cluster.
- The restore of a prefix refuses a state that has it in part. `--verify` warns.
- A read below the last version gap consults the ended records.
- A restore by 0.5.0 has no record. `keyspace.RestoreCollector` derives it from the audit log, which exists wherever there is retained history. That repairs backups of 0.5.0.
- A snapshot compares the records with the map, and corrects one that a client has left running, or has never written.

**Not repaired.** A log of 0.5.0 from a cluster without an audit log has no trace of a fence. Nor has a new log while the command of 0.5.0 restores into such a cluster, until the next snapshot.

**Rejected.** Refusing the whole state would lose the later commits of all other tenants. Importing the ended fences into the map would keep only 32.

**Cost.** A restore reads the tables of the hidden records once more. A state with a running record restores only into a cluster at version 6, since a leader of 0.5.0 would ignore the successors.

**Tests.** `TestUnfinishedPrefixRestoreStaysFencedInARestoredCluster`, `TestSnapshotEndsARecordWithoutAFence`, `TestVersionsWithinAPrefixRestoreStayRefused`. The reproduction scripts
`follower-saves-unfinished-prefix-restore` and `restored-history-serves-half-restored-prefix` passed.
