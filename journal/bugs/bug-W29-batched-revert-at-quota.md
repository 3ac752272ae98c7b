# W29: a batched revert of a move stopped at the quota for good

**Closed in 0.7.0**, which [refuses a batched revert in place](../batched-revert.md). The rest describes 0.6.0.

**Found by** a model-made tester. The revert wrote `docs/` before it deleted `trash/`, and left 20,000 duplicates on every repetition.

**Cause.** Batches follow key order, and each must fit the quota by itself.

**Fix.** A refused batch starts a pass that only deletes and shrinks. A last pass then writes the rest. The pass is part of the opaque `next_start`, so every client gets
it. A node of 0.5.0 would take that value for the end, so it needs cluster version 6.

**Rejected.** Exempting a revert whose result fits: a tenant could stop each one halfway, and grow without a bound. Always deleting first: without a retention, a failure
between the passes would lose the objects.

**Without a retention** the first fix still stopped at the quota. Now each batch after the refusal also deletes, for each body that it writes, one later key that has this body and did not exist
then. So a batch undoes whole moves, adds no usage, and leaves no body without a key. Each such batch lists later keys until it has found them, within the limits in [L97](bug-L97-stopped-revert-loses-moved-objects.md). An object that was both moved and
edited has no partner, so many of those can still reach the quota; so can a move onto keys that the revert overwrites. At first the batch left too little room for the deletes of keys of 500 bytes, as a model-made tester found. It now has at most about 2,000 writes.

**Why the rest stays refused.** At the quota, a batch can add a key only by deleting another. Without a retention, nothing records which current key an edited object came from. So a batch would delete
an object whose earlier form only a later batch restores. If the revert stops between them, both forms are lost once its pin ends. Pairing by name or size is a guess with the same risk. The refusal loses nothing.

**Cost.** A revert whose result exceeds the quota makes its deletes before it fails. The history keeps those objects.

**Tests.** `TestBatchedRevertOfAMoveStaysWithinTheQuota`, `TestBatchedRevertWithoutARetentionUndoesWholeMoves`. `TestKnownIssueBatchedRevertOfEditedMovesStopsAtTheQuota` shows the open case. The reproduction scripts `batched-revert-of-move-exceeds-quota` and `batched-revert-exceeds-quota` pass.
