# Buckets without an id were revived or vanished

Model-made tests of the clients and of upgrades found both.

A put in progress survived DeleteBucket if its token covered a part of the bucket, or if native puts had created the bucket before and after. Only ids told buckets apart, and such a token read none.
The gateway now notes the record or the first key of the bucket when a write begins. If that has changed at the commit and the ids agree, a commit that depends on the tombstone of the bucket decides, or after the conflict window the change journal
(`TestWriteInProgressNoticesOnlyTheDeletionOfItsBucket`). If the journal cannot be read, the put is [refused](bug-KW8-put-outlasts-journal.md).
Always asking the journal failed: it waits 2 s, so bursts of writes got 503.

Buckets of 0.3.0 and earlier have no record, so a native `rm -r` removed them. The first gateway of a cluster now writes the records (`TestBucketsOfEarlierReleasesGetRecordsOnce`).
Doing so at each start was rejected: a native copy of S3 objects would become a lasting bucket.

Cost: a write by a token inside a bucket takes two to four more reads. A write of over 30 s into a bucket without a record may wait 2 s for the journal.
The migration lists every prefix that has only native objects, once.

**Regression.** A model-made test showed that valid puts then got `NoSuchBucket`, after a native recursive delete or a token's delete of the last object.
The evidence is now a hidden key that only DeleteBucket writes, at the cost of one more write there (`TestWriteInProgressOutlivesDeletesOfObjects`).

The gateway at first noted the bucket only after 8 KiB of a body: see [the change of its HTTP server](../s3-on-net-http.md).
