# W28: a resent batch of a revert skipped 10,000 objects

**Found by** a model-made tester. Every batch reported a commit, and 10,000 of 25,000 objects were not reverted.

**Cause.** The resend was planned again at a fresh snapshot. The response had the first decision, and the `next_start` of the second plan. If that plan failed, it had an
empty one, which means the end.

**Fix.** The answer to a resent batch has a `next_start` that repeats the batch, which is harmless.

**Rejected.** Omitting the result, as the tester suggested. A JSON caller that reads a missing `next_start` as the end would stop there.

**Cost.** One more batch. The totals lack the writes of the first send.

**Tests.** `TestResentBatchOfARevertSkipsNoKey`. The reproduction script `resent-revert-batch-skips-objects` passes.
