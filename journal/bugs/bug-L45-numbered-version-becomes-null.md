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

**Over 64 changes.** The bucket's record forgot its oldest suspension, which moved `null`. The 33rd suspension is now refused, and enabling never is, so a bucket at the limit keeps
every version. A longer list does not fit the record that gateways of 0.5.0 read. Dropping suspensions without retained writes would need a scan of the whole bucket, and only delays the limit.

**Beside a node of 0.5.0.** A model-made tester saw the loss once in a mixed cluster. It repeats if the deleted `null` version is not the latest: such a node reports no `was_visible`, and its
sweep discards the marks for good. Before `finalize-upgrade`, the gateway therefore refuses a delete that would leave an older version from a suspension as the newest such one, unless that
becomes current with its number. Sparing the version at the next put was rejected, since its id would still depend on the replica that answers.

**Cost.** Up to 8 bytes in an erased row, and about 70 for a promotion. Release 0.5.0 reads them as an empty descriptor with metadata. The two refusals above.

**Tests.** `TestNumberedVersionNeverBecomesNull`, `TestOnlyAKnownDeleteMarkerIsVisibleAfterItsErasure`, `TestSuspensionAboveTheLimitIsRefused`,
`TestDeleteThatMovesTheIDNullIsRefusedBeforeTheUpgrade`. The reproduction script `put-erases-numbered-version` passes, also with the nodes of 0.5.0. A copy that puts a later version before the delete
lost the version on those nodes, and now gets 409 for the delete and passes; on new nodes its delete succeeds (one run each).
