# A restore that resumed after its comparison undid a delete

**Found by** a model-made test, which killed a restore between the deletes of its receipts and of its marker, and deleted an object. The next run put it back.

**Cause.** Without its receipt, a missing object counts as not yet restored.

**Fix.** The marker records the passed comparison before the first receipt is deleted. A later run only cleans up, and a concurrent one can no longer write.
The final hold file could not serve, since a backup may be read-only.

**Cost.** One commit for each restore.

**Test.** `TestRestoreThatResumesAfterItsComparisonUndoesNoDelete`.
