# H22: a purge that erased nothing blocked the tenant's reverts

**Found by** a model-made tester. After a purge of a folder that never had a key, every earlier state of `acme/` was refused.

**Cause.** A purge's horizon was its own commit.

**Fix.** If the retention has no write under the prefix, the commit states that retention's horizon as its bound, and depends on the prefix. After a conflict, it purges as before. A replica of 0.5.0 would ignore the bound, so it needs cluster version 6. The first version had no gate, and replicas of
the two releases would have answered differently.

**Two more triggers.** A model-made tester found that the whole purge was also taken within a read window of a restore, and after a failed or slow query. A restore replaces and deletes only its own keys,
so the first condition now applies only to those. An error now fails the purge, since the whole form cannot be undone.

**A loss.** Beside two nested retentions, that bound [erased the history of the longer one](bug-L135-bounded-purge-shortens-a-retention.md).

**Three more, fixed in 0.7.0.** An empty purge became a whole one whenever its query was refused or its commit aborted: after an earlier purge in or around the prefix, once the prefix's writes had expired, and after a conflict with the delete of an absent key.
By reading, a replica that had swept further than the one that listed the retentions did it too. The replica that scans the prefix now returns the bound itself, with a version and a time from one table, raised past the expired rows.
The time is never below that of the version, which the merge into a retention needs. An abort repeats the query. A replica of 0.6.0 ignores the new field, and answers as before.
`TestPurgeOfAPrefixWithoutARetainedWriteLeavesTheEnclosingHistory` and `TestConflictTurnsNoEmptyPurgeIntoAWholeOne` show it.

**Rejected.** Bounding every purge by the prefix's last write, which needs a scan of all its history.

**Cost.** Two queries before a purge, which therefore needs a replica of its prefix.

**Tests.** `TestPurgeOfAnUnwrittenPrefixLeavesTheEnclosingHistory`, `TestPurgeHasNoBoundBeforeTheUpgradeIsFinalized`, `TestPurgeOfAnUnwrittenPrefixLeavesARestoredHistory`. The reproduction script
`purge-of-unused-prefix-blocks-tenant-revert` passes.
So does the tester's `purge-after-restore-blocks-revert` (one run).
