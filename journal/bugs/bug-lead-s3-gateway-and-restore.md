# Three leads in the S3 gateway and the restore

Model-made checks of the connectors reported these from reading the code, or saw them once.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restore onto the same addresses, a running `quire-s3` answered 503 for good | A client stays bound to the id of its cluster | If its cluster is unreachable and most of its endpoints belong to another, it connects and listens again | `TestGatewayServesANewClusterAtTheSameAddress` |
| After a failed DeleteBucket, a resent completion got `NoSuchUpload` | With over 100,000 hidden keys, the receipts were deleted first | They are deleted after the bucket, or else expire | `TestFailedBucketDeletionKeepsItsReceipts` |
| A restore failed with `too_large` | Packs of hidden records were not split | They are halved | `TestRestoreSplitsHiddenRecordsThatExceedTheMemoryOfARequest` |

Rebinding the Go client itself was rejected: its callers hold versions and ids of the old cluster. The gateway's port refuses connections while it reconnects.
