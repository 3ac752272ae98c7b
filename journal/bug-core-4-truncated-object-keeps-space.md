# An object that a small body replaces keeps its space for hours

**Found by** a model-made test of the core, with the reproduction script `core-4-truncated-object-keeps-its-space`. **Open.**

A large object is overwritten by an empty or inline body, while its gateway serves over 50 small puts a second. Its chunks stay for up to 6 hours, or until any delete or upload causes a collection.

**Cause.** `NoteReplacement` drops its hint when the queue of 64 is full, and the queue drains at 50 a second.

**The fix to try.** Let a dropped hint schedule a cycle at a bounded rate, or have the replicas report the chunk references that they remove.

**Test.** `TestKnownIssueTruncatedObjectKeepsItsChunksUnderSmallPuts`.
