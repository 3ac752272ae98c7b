# H95, SEC27: a purge ended the download of a version that only a retention kept

**Found by** a model-made tester, as the rest of [H43](bug-H43-purge-breaks-pinned-listing.md).

**Cause.** Such a read pins its history snapshot, which already kept the purged rows. But reads applied every purge, the collector released the chunks, and the pin's renewal was refused, since no retention covered the version.

**Fix.** All three now ignore a purge above the pinned history snapshot. A read does so only while the replica's floor is at or below that snapshot, before and after it has read the rows.
It must still apply the earlier purges of the prefix, so the table stores their commits until no pin precedes them. If they are unknown, as in a table of 0.5.0, every purge applies.

**SEC27.** A restart or a sweep dropped those commits before, despite a pin. In the simulation, a second purge then let a history snapshot from between the two read what the first had purged.

A backup reads its bodies at a fresh history snapshot, and at its own only after an erasure. So a purge still keeps bodies out of a running backup, as `TestPurgeReachesLaterBackups` requires.

**Still open.** Before `finalize-upgrade`, a replica of 0.5.0 may release the chunks, so every purge applies: `TestKnownIssuePurgeEndsAReadOfARetainedVersionBeforeTheUpgradeIsFinalized`.

**Cost.** Optional fields in the stored table. An open read keeps purged bodies on disk. A backup takes a read round for each replaced body that it saves.

**Tests.** `TestOpenReadOfARetainedVersionOutlastsItsPurges`, `TestSecondPurgeRevealsNothingToASnapshotAfterTheFirst`. On three real nodes, a download of 120 MiB over 5 minutes ended after 12 MiB before the fix,
and was complete after it, while a new get was refused. One run each.

**A regression.** The record check then failed in three of three runs: `audit` through a version within the read window listed purged writes. Queries share the horizon's check with reads, and their upper bound
served as the history snapshot. `RunQuery` now applies every purge, as before. `TestAuditThroughAnEarlierVersionListsNoPurgedWrite` fails without that. The fix's own tester had checked only reads of objects.
That test still failed in 1 of 50 runs: with a stated upper bound, the replica waited only for that version, and could lack a purge that had just been acknowledged. `ListWrites` now also makes it wait for a fresh snapshot,
which costs a read round for each such page. [A first page of `ListChanges`](bug-W160-changes-at-a-stated-snapshot.md) does the same.
