# A late blind write with an idempotency key undid a newer put

**Found by** a model-made test of the clients. A `Transact` with an idempotency key timed out on a delayed connection. The same client then put the key, and the first commit replaced that.

**Cause.** The client [resolves its unanswered blind writes](bug-L13-stalls-and-false-refusals.md) before it writes their keys again, but did so only for generated ids.

**Fix.** It now also remembers the id and the snapshot of an idempotent call. A repeated call takes the key's next id if the resolution aborts the first, which costs two more log entries.

**Test.** `TestIdempotentPutWithAnUnknownOutcomeIsResolvedBeforeANewerWriteOfItsKey` failed before. The reproduction script `idempotent-blind-put-undoes-newer-put` passes.
