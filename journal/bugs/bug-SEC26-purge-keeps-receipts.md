# SEC26: a purge left the keys and digests of completed uploads

**Found by** a model-made tester. After a multipart upload was deleted and its directory purged, a later backup still had its key.

**Cause.** The receipt of a completion lasts for `--upload-expiry`, and a purge deleted receipts only under a prefix without objects.

**Fix.** Every purge deletes the receipts under its prefix whose object is no longer current.

**Rejected.** Storing a hash of the key: the receipt must keep the digests, and a purge could no longer find it.

**Date records, fixed in 0.7.0.** Such a record has the key and 8 bytes of the digest of an object that was served within minutes of its write. Deleting it would let a date condition match other content.
A purge now lists all records. One whose key has another object loses the digest. Those of absent keys become one record for each five minutes, with a hash of the purged folder, their latest date and the version at which the keys were absent.
Only objects above that version count as modified for those dates, so the folder's current objects keep their conditions. After a restore all versions are higher, and then the folder's objects of those minutes count as modified too.
These records are never removed. The listing covers the records of all tenants, since their keys are hashes: with 200,000 records, 5,000 of them purged, a purge on three local nodes took 3.4 s with one scan and a commit for each page, and 0.4 s with four scans and full commits (one run each, on a shared machine). A read that began before the delete can still commit a record up to 2 s later.
It needs cluster version 7, because a gateway of 0.6.0 ignores the new record. `TestPurgeRemovesNamesAndDigestsFromDateRecordsAndKeepsTheirConditions` shows it.

**Cost.** A purge lists the hidden keys of its buckets. A resend of a purged object's completion gets `NoSuchUpload`, and writes nothing.

**Test.** `TestPurgeDeletesTheReceiptsOfReplacedObjects`. The tester's script passes (one run).
