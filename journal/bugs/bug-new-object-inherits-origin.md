# A new object inherited the history of a moved one

**Found by** a model-made test. One transaction moved `a` away and put a new `a`, which was later moved to `b`. `changes` then gave two keys the origin `a`,
and `versions b` listed the old object's writes.

**Cause.** The row of `a` was a plain overwrite, and its replica may not receive the move's destination.

**Fix.** The gateway encodes such a key as its own move source, which needs no new field. The row then counts as a creation, also in `audit`. A backup's log derives the same.

**Test.** `TestObjectThatReplacesAMovedOneHasNoOrigin`.
