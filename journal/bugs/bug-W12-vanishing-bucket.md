# A bucket vanished, and a listing hid an object

An earlier model-made check had recorded both.

A bucket with objects was only their common prefix, so a native delete of the last one removed it. CreateBucket, or the first S3 put into an older bucket,
now writes a hidden record that only DeleteBucket removes. Keeping the visible marker instead would have changed native listings, and `rm -r` would
still have removed it. The record has a random id, so a put that began before a deletion and a new creation gets `NoSuchBucket`; it used to succeed.
That needs a fresh read at the start of each put, which replaces a cache of one second.

Listings hid, and DeleteBucket deleted, every object with the uploads' content type and `.quire-s3/` in its key. They now require the exact key form and the internal
metadata of release 0.1.0's records and parts. An S3 write that would produce such an object is refused.

Tests: `TestBucketOutlivesANativeDeleteOfItsLastObject`, `TestPutFailsIfItsBucketIsDeletedAndCreatedAgain` and `TestObjectsThatResembleUploadsAreListed`.
The reproduction scripts `bucket-vanishes-at-native-delete` and `s3-listing-hides-object` pass.

Cost: one more read for each S3 put and each missing key. A bucket of an earlier release has no record until its next S3 put.
Backups at first lacked the records: see [that bug](bug-restore-and-hidden-records.md).
