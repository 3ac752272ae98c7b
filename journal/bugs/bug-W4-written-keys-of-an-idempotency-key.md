# An idempotency key was compared by the wrong keys

**Found by** a model-made test of recent fixes. Under two tokens and one idempotency key, the same puts in another order committed twice, and copies of one source to different keys were refused.

**Cause.** The [request hash](bug-W4-resend-commits-twice.md) covered the first operand of each write, in the order of the request.

**Fix.** It covers the sorted, distinct written keys: destinations too, and no source of a copy. No release stored the previous hash. It costs one sort for such a commit.

**Test.** `TestIdempotencyKeyOfAnotherTokenIsComparedByTheSetOfWrittenKeys` failed before. The reproduction script `idempotency-hash-uses-wrong-keys` passes.
