# W164: a batched revert around a purge committed batches before its refusal

**Closed in 0.7.0**, which [refuses a batched revert in place](../batched-revert.md). The rest describes 0.6.0.

**Found by** a model-made tester, on six nodes. The revert of a directory with a purged folder wrote 10,000 objects, and was then refused on every repetition. Release 0.5.0 does the same.

**Cause.** A replica checks the purges only of the keys that it holds, so the refusal came when a batch reached that replica.

**Fix.** The first batch lists one entry of each remaining stripe of its source before it commits. That works with replicas of 0.5.0.

**Still open.** An erased S3 version is found only by the batch that reaches its key (`TestKnownIssueBatchedRevertCommitsBatchesBeforeAnErasedObject`). The earlier batches stay.
Another tester found the same for a stated version whose only expired write has a late key, until a sweep has erased that row (`TestKnownIssueBatchedRevertCommitsBatchesBeforeAnExpiredWrite`). A query of the changes up to the horizon could find that one; it was not tried.
Finding an erased version first needs a scan of the whole source in one request, which a large revert could not finish within its timeout. That was not built.

**Cost.** One call for each stripe. The first batch needs a replica of every stripe.

**Test.** `TestBatchedRevertAroundAPurgeOnOtherNodesHasNoEffect` fails without the fix. The tester's script passes, also with a quota (one run each).
