# A put with a stalled body undid a token's delete of a partial name

**Found by** a model-made test of recent fixes. The body of an HTTP put of `acme/note` stalled for 2 s, and a token with the prefix `acme` deleted that prefix. The put still committed.

**Cause.** A stalled write first tries its known version, and relies on a conflict with the folder's [tombstone](bug-L13-slow-body-after-a-stall.md). Such a token writes none.

**Fix.** A node now reads the prefix tombstones in the change journal before that attempt. That costs a stalled write one read, of at most 2 s.

**Test.** `TestPutWithADelayedBodyUndoesNoPartialNameDeleteOfAToken` failed before. The reproduction script `stalled-body-misses-partial-name-delete` passes.

A failure of that read, the S3 gateway and a commit in flight were [covered later](bug-L13-commits-without-an-id.md#partial-names).
