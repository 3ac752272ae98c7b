# KW8: a put survived the deletion of its bucket if the journal could not be read

**Found by** a model-made reading of [the earlier fix](bug-s3-buckets-without-an-id.md), which admitted it. A test reproduced it with a journal retention of 3 minutes.

**Cause.** For a bucket without an id, `isBucketDeletedSince` took an error of the change journal for "not deleted".

**Fix.** The write gets 503, which means that it had no effect. A resend begins with the bucket that exists then.

**Cost.** A write of over 30 s is refused if the journal is unreadable and the bucket's record or first key has changed meanwhile, even if the bucket was not deleted.

**Test.** `TestWriteInProgressIsRefusedIfTheJournalCannotShowItsBucket`. It was not run on real processes.
