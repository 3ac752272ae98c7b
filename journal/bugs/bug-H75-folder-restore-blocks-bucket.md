# H75: the restore of one folder refused S3 requests for the rest of its bucket

**Found by** two model-made testers. Every delete got 503. In a bucket without a record, so did puts, HeadBucket and gets of absent keys. 0.5.0 has it too.

**Cause.** The gateway lists the first keys of a bucket to learn whether it exists, and a recursive listing overlaps every fence in it.

**Fix.** That listing, and the read of the key that it finds, set `ignores_restore`. No key of theirs reaches the caller. A bucket without a record first reads its marker's key, which a fence of the
whole bucket refuses.

**Rejected.** A listing with a delimiter, which names no key for a delete to depend on.

**Cost.** One more read in a bucket without a record.

**Test.** `TestRestoreOfAFolderLeavesTheRestOfItsBucketAvailable`. The testers' scripts `prefix-restore-blocks-s3-deletes` and `folder-restore-blocks-bucket` pass (one run each).
