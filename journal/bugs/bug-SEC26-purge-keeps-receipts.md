# SEC26: a purge left the keys and digests of completed uploads

**Found by** a model-made tester. After a multipart upload was deleted and its directory purged, a later backup still had its key.

**Cause.** The receipt of a completion lasts for `--upload-expiry`, and a purge deleted receipts only under a prefix without objects.

**Fix.** Every purge deletes the receipts under its prefix whose object is no longer current.

**Rejected.** Storing a hash of the key: the receipt must keep the digests, and a purge could no longer find it.

**Not changed.** A date record has the key of an object that was served within minutes of its write. A running gateway removes it once its period is closed. Deleting it earlier would let a date condition match other content,
and without the key no gateway could decide to remove it (`TestKnownIssueDateRecordKeepsAPurgedKeyWhileNoGatewayRuns`).

**Cost.** A purge lists the hidden keys of its buckets. A resend of a purged object's completion gets `NoSuchUpload`, and writes nothing.

**Test.** `TestPurgeDeletesTheReceiptsOfReplacedObjects`. The tester's script passes (one run).
