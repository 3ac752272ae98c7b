# W163: a key that was overwritten during a query had no versions

**Found by** a model-made tester, in two forms. Release 0.5.0 has both.

- Without a retention, `quire versions` said that a key did not exist while others overwrote it: 77 of 3,872 calls.
- A later page of `ScanVersions` omitted a key that had been overwritten and purged since the first.

**Cause.** A replica derives the object at a snapshot from its live key and its retained rows. If a later commit has replaced the object and no row keeps it, the result is that of an absent key.

**Fix.** If the first page of `ListVersions` has no write, the gateway reads the key at its snapshot, which also works with replicas of 0.5.0.
A scan fails with `snapshot_too_old` at such a key, unless the key is absent now or its next write created it. The S3 gateway answers that with 503.

**The remainder, fixed in 0.7.0.** A scan omitted a key that was deleted and purged after its snapshot. Once the rows are swept, nothing shows that the key existed, so the first rejected option is now built for the scan's remaining range.
The replica first applies every acknowledged purge. A purge of an unwritten prefix ends no scan. `TestScanOfVersionsFailsIfALaterPurgeOverlapsItsRemainder` checks it before and after the sweep.

**Rejected.** Refusing every scan below the horizon: any purge in a bucket would end its running listings. Returning the replaced object in a scan: a scan may state an old snapshot, and would list purged objects.

**Cost.** One more read for the versions of a key that has none. A replica of 0.5.0 still omits the key in a scan.

**Tests.** `TestVersionsOfAKeyWithoutARetentionOutlastAConcurrentOverwrite` and `TestScanBeforeAPurgeOmitsNoKeyThatAlwaysExisted` fail without the fix.
