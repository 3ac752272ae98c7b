# One tenant's metadata made every backup fail

**Found by** a model-made test of the operator's tools. On a node of 1 GiB, 1,000 objects with 2,048 metadata entries each gave every backup `too_large`.

**Cause.** The client split a `Read` only by its number of keys, and the decoded results of one pack exceeded the node's limit for a request.

**Fix.** The client halves the requests of a `Read` after `too_large`, at the same snapshot. That also covers the source check of a backup, `import`, `export` and S3 batch deletes.

**Cost.** Each halving wastes one request. Callers of the JSON and gRPC APIs still split their own.

**Test.** `TestBackupOfAPackWhoseMetadataExceedsTheRequestLimit`.
