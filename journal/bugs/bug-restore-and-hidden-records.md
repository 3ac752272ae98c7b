# A restore kept the wrong S3 records, and lost the right ones

Model-made tests of the fixes to outcomes and connectors found both halves. The S3 gateway had begun to keep buckets, stated dates and
completed uploads in hidden keys, which backup and restore ignored. After a restore in place, a resent completion got 200 for an
object that was gone. After any restore, the date of a replaced version got 304, and a natively emptied bucket was missing.

A backup now stores the empty hidden keys, except those of uploads in progress, in packs after the objects. A restore deletes every hidden key
before it puts its marker, and writes the saved ones after the objects, since a gateway removes the date records of absent objects.
Treating every date from before a restore as modified was rejected: each restored object would fail `If-Unmodified-Since` for good.
The first attempt relied on the backup's pin, which covers no hidden key; `TestBackupHasOneVersionDespiteWritesBeyondTheReadWindow` showed that.

Tests: `TestRestoreInPlaceHasOnlyTheBucketsAndCompletionsOfTheBackup`, `TestRestoreKeepsTheDateOfAReplacedVersion` and
`TestBackupKeepsANativelyEmptiedBucket`. The reproduction scripts `outcomes-1-restore-keeps-s3-completion` and
`connectors-1-restore-loses-date-records` pass.

The date of a dropped version is [handled separately](bug-W8-shared-date.md). A pack of records that is too large for a node is halved;
that was found by reading.

Cost: one more pin and scan in each backup, and a restore in place ends the multipart uploads in progress.
