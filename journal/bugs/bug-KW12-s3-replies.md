# KW12: replies that differed from S3's

**Found by** Ceph's s3-tests, [as run for versioning](../s3-versioning.md#cephs-s3-tests), and the first row by a model-made tester. Each reply was compared with the API reference in the AWS SDK for Go. The suite was not run again.

| Reply | S3 | Now |
|---|---|---|
| A copy of a current object omitted `x-amz-copy-source-version-id` | States the copied version | So do CopyObject and UploadPartCopy. `TestCopyStatesTheVersionOfItsCurrentSource` |
| CreateBucket of an existing bucket was always refused | 200 in us-east-1, and 409 elsewhere | The same, by the region of the signature. `TestCreationOfAnExistingBucketSucceedsInTheDefaultRegion` |
| A delete with a size or time condition got `NoSuchKey` for an absent object or a delete marker | 204 | 204. `TestDeleteOfAnAbsentObjectIgnoresItsSizeCondition` |
| A delete with `If-Match` gets `NoSuchKey` on a delete marker | The user guide says 412, but two other S3 implementations record that they measured 404 on S3 | Unchanged |
| No `x-amz-delete-marker: false` | "If false, this response header does not appear in the response" | Unchanged |

**Cost.** A copy may read the source bucket's record, which is cached for a second. CopyObject looks the id up after its commit, and omits the header if that fails.
