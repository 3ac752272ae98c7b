# A restore added a version to each object, and changed S3 version ids

**Found by** a model-made comparison of S3 requests with a stack for each key. After a whole restore of a suspended bucket, deleting the `null`
version left the object in place. A second restore invalidated the ids that the first had listed.

**Cause.** A restore writes each object again, and the history listed that write beside the original. Both could count as `null`. Snapshots
stored no versions, so the next restore guessed the number of every object without a row. That also renumbered any object older than its retention.

| Option | Against |
|---|---|
| S3 merges the two entries by body and time | It did so for promotions. Native `versions` still differs, and the guesses stay |
| Readers skip the write that follows a key's restore row | That row expires or is purged, and the id of a current object then changes |
| The restored object keeps its version in the store | Snapshots, watches and index builders need versions that rise |
| A descriptor field with the original version | Chosen |

History now identifies a value by that field, and each move, copy or revert drops it. An export states the version of each retained
object. The restore row, the guesses and the match by body are deleted. `stat` still shows the restore's commit, which conditions use.
An S3 get looks the id up only in a bucket from before a version jump, and below the lowest version that it knows a client to have written.
The console compared the two numbers, and so refused to restore a version. It now compares the other attributes, with the change time.

Two neighbors were fixed with it:

- `versions` listed a write from before the history, and a read at its version was refused. One key is now readable there while its object is retained.
- All tenants shared 64 MiB of pending erasures, so one could block the version deletes of all. Above that, each now gets a sixteenth of what remains of 96 MiB.

Tests: `TestDeleteOfTheNullVersionSparesNumberedOnesAfterARestore`, `TestVersionIDsSurviveRepeatedRestores`,
`TestEachListedVersionIsReadableAfterARestore`, `TestBusyTenantsLeaveErasureMemoryForOthers`.
