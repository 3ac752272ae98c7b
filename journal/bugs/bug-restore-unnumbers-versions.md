# After a restore, a put could destroy a numbered S3 version

**Found by** a model-made test of restores. Every restored version counted as unversioned, so `null` passed from one to the next. A put while
versioning was suspended, or a resent delete of version `null`, then erased a numbered version.

**Cause.** The bucket's record stored its last change of versioning as "the version of this record". A restore writes the record again.

**Fix.** The record stores the snapshot of the changing transaction, which depends on the whole bucket, so no write lies between that snapshot and the commit.
A second commit that fills in the version was rejected: a crash or a backup between the two leaves the defect.

**Test.** `TestRewriteOfTheBucketRecordKeepsVersionIDs`. **Cost.** On a busy bucket, a change of versioning briefly locks its prefix.
