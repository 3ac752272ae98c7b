# H78: unbounded changes of a duration, and the other leads about history

**Found by** model-made readings of 0.5.0. None of these was shown on real processes.

| Lead | Result |
|---|---|
| A rule's `formerDurations` have no limit | True between two sweeps, which are minutes apart. A bucket's token can add one with each commit, and every check of a row reads all. Above 64, three entries now replace them, with the same horizon and no earlier expiry. `TestManyChangesOfADurationTakeBoundedMemory` |
| `CommitArchive` does not depend on the key whose chunks it copies | True. It now depends on every key that it read. Only the restore writes those keys, under its fence, and it deletes them after its last page, so a loss needed a second run. `TestImportConflictsWithAWriteOfItsSource` |
| `ImportHistory` accepts inconsistent rows | True, from root or a running restore. It now refuses a row that replaces a version at or above its own, erases an absent object, or has a cluster's erasure versions. It does not compare rows with each other, since a backup of 0.5.0 with [L41](bug-L41-erasure-without-version.md) must still restore. `TestImportRefusesInconsistentRows` |
| A revert whose pin is refused reads the live store | Already fixed with L34: such a revert reads only history, from a replica that has checked its lag |
| `importRows` copies nothing for a forgotten retention | Already prevented by L41's fix. A collection pins all keys at a version before the revert, which precedes the removal. `FinishSweep` forgets no rule under a pin that precedes its sweep |
| The sweep is quadratic in purges | True once the rows are in files, where each range copied the mask of all earlier ones; with rows in memory it did not show. Now 1,024 ranges share one erasure. In single simulated runs, the sweeps of 5,000 and 20,000 purged folders took 1.4 and 7.9 s of processor time before, and 0.5 and 1.7 s after. No test bounds that time. `TestOneErasureCoversSeveralRangesAndNoKeyBetweenThem` checks the shared erasure |
