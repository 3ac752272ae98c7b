# An object that a small body replaced kept its space for hours

Found by a model-made test of the core. A large object was overwritten by an empty or inline body, while its gateway served over 50 small puts a second. Its
chunks stayed for up to 6 hours, or until any delete or upload caused a collection.

**Cause.** `NoteReplacement` dropped its hint when the queue of 64 was full, and the queue drains at 50 a second.

**Fix.** A replacement that finds the queue full counts as a removal, and is reported after at most four read windows. A hint decides only when a cycle runs, never what
it deletes, so it cannot lose data. Having the replicas report the references that they remove would be exact, but needs a descriptor decoded for each write that they apply.

**Cost.** Such a load now causes one scan in four read windows for each gateway, within the leader's limit on the scan rate, even if it leaves no garbage.

**Test.** `TestTruncatedObjectFreesItsChunksUnderSmallPuts`. The reproduction script `core-4-truncated-object-keeps-its-space` passes.
