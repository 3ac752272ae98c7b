# H105: `mv --batched --overwrite` failed after it had moved every object

**Found by** a model-made tester. Above 1,000 objects the command ended with `invalid_argument`, and wrote no tombstone for the source. So did `MovePrefixInBatches` with `Overwrite`, also in 0.5.0.

**Cause.** The last batch of an emptied source is a recursive delete, which got the options of the move.

**Fix.** That delete gets only their scope. The other clients have no batched move.

**Test.** `TestBatchedMoveWithOverwriteEndsWithAnEmptyBatch`. The tester's script passes.
