# H97: one tenant's restore failed the date conditions of others

**Found by** a model-made tester, as a regression of the restore fence. After a `cluster resume`, S3 date conditions on older objects got 503 while any prefix was restored, and the error named that prefix.

**Cause.** The gateway scans the store as root for the latest change that the resumption kept, and the fence refused that scan.

**Fix.** The scan ignores fences. It counts only objects from before the resumption, and yields a lower bound, which a partial restore can only lower. No cost.

**Test.** `TestSurvivorsAreFoundDuringTheRestoreOfAnotherPrefix`. The tester's script passes (one run).

**Other errors of that scan** name the range that a replica could not read, whose bounds are keys of any tenant (found by reading). The gateway now logs them and answers with a fixed message (`TestErrorOfTheScanAsRootDoesNotReachTheCaller`).
Its other calls as root within a request read the caller's bucket, or hidden records whose keys name no tenant, or their errors are discarded.
