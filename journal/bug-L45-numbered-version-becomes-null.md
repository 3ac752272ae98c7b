# L45: a numbered version became `null`

**Found by** a model-made tester. In a suspended bucket, a native put left the previous object with a number. After the delete of `null`, that object had the id `null`,
and the next put erased it.

**Cause.** `null` was the newest *remaining* write from a time when versioning was not enabled.

**Fix.** One type, `nullTracker`, assigns the id for listings, gets and writes, and counts erased writes too. A promotion records that its version has a number, since a
purge removes the write that took `null` from it.

**Wrong guess.** Counting every erased write takes `null` from an older version when a promotion, or a delete without a marker, is erased during a suspension. Neither was
a version. So an erased descriptor keeps those two facts, and scans return them.

**A bug in the fix.** At first, an erased write counted unless it was known to be neither. A model-made tester found that the upgrade then turned `null` into a number,
since rows of 0.5.0 have no such marks. Now it counts only if it is known to have been a version (`was_visible`).

**Not fixed.** After 64 changes of a bucket's versioning, its oldest suspension counts as enabled, which can still move `null`.

**Cost.** Up to 8 bytes in an erased row, and about 70 for a promotion. Release 0.5.0 reads them as an empty descriptor with metadata.

**Tests.** `TestNumberedVersionNeverBecomesNull`, `TestOnlyAKnownDeleteMarkerIsVisibleAfterItsErasure`. The reproduction script `put-erases-numbered-version` passes.
