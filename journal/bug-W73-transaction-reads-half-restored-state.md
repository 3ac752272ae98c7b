# W73: a transaction that began during a prefix restore read a half-restored state

**Found by** a model-made tester. A read-only transaction took its snapshot during `restore --prefix --overwrite`. After the end, it got one key from the backup and one from before. 0.5.0 does that too.

**Cause.** An ended fence exempts every get that finds its objects, because the versions that a restore wrote or replaced can be read only at versions within it.

**Fix.** The exemption no longer covers a read of several keys, or one whose `history_snapshot` is its own version, which is what every open transaction and snapshot sends.

**A regression.** Until `finalize-upgrade`, the S3 gateway reads a version with just that pair, so a tester got 503 for every version that a restore had replaced. Those reads, which have passed the fence already, now set `ignores_restore`
(`TestVersionThatARestoreReplacedIsReadableBeforeTheFinalization`).

**What remains.** A caller that states a version within a restore still gets one object in each request, and so do `AtSnapshot` and the transactions of the clients of 0.5.0, which send no such field.

**Test.** `TestSnapshotWithinAnEndedRestoreReadsNoPartOfIt`. The tester's script `gets-serve-half-restored-state` passes.
