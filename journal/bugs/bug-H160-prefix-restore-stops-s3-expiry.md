# H160: the restore of one prefix stopped the removal of all S3 date records and uploads

**Found by** a model-made reading. While a restore of a prefix was unfinished, the date records of other tenants stayed, with the names of purged keys. So did their idle uploads, if the prefix had an upload of release 0.1.0.

**Cause.** Both passes ended at their first error, and the fence refused the read of one key.

**Fix.** The removal of date records reads through the fence: a closed period covers every later write, also that of a restore. The expiry continues after the error of an upload of 0.1.0, whose record is an ordinary key.
An upload of that release that has no stamp yet still waits for the end of every restore, since only a search of all keys finds it.

**Tests.** `TestRestoreOfAPrefixDelaysTheRemovalOfNoDateRecord` and `TestRestoreOfAPrefixDelaysTheExpiryOfNoHiddenUpload` fail without the fix.
On a real node and gateway, two date records remained 19 minutes into a fence before the fix, and none after it (one run each). The uploads ran only in the simulator.
