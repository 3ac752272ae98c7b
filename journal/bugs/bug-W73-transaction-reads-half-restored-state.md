# W73: a transaction that began during a prefix restore read a half-restored state

**Found by** a model-made tester. A read-only transaction took its snapshot during `restore --prefix --overwrite`. After the end, it got one key from the backup and one from before. 0.5.0 does that too.

**Cause.** An ended fence exempts every get that finds its objects, because the versions that a restore wrote or replaced can be read only at versions within it.

**Fix.** The exemption no longer covers a read of several keys, or one whose `history_snapshot` is its own version, which is what every open transaction and snapshot sends.

**A regression.** Until `finalize-upgrade`, the S3 gateway reads a version with just that pair, so a tester got 503 for every version that a restore had replaced. Those reads, which have passed the fence already, now set `ignores_restore`
(`TestVersionThatARestoreReplacedIsReadableBeforeTheFinalization`).

**A second trigger.** Another tester saw 55 half-restored states in Go's `Transact`, whose retry is given its version and so sends no `history_snapshot`. Neither do `AtSnapshot` and the clients of 0.5.0.
Such a get, unless it is `read_only`, now finds only an object that the next commit replaces. A restore writes each key once, so those all belong to the state before it.
Refusing every such get was tried: the S3 gateway of 0.5.0 then answered 503 for each version that a restore had replaced. With the exception, a real gateway of that release read all nine versions of three keys.
The cost is one more read for such a get within a restore. The Python and TypeScript clients of 0.5.0 read a restored object only from the restore's end.

That read failed if the restored object had been erased, so a tester got 503 from that gateway for the replaced one. The erasure of exactly that write now counts as the replacement
(`TestObjectThatARestoreReplacedOutlastsTheErasureOfItsSuccessor`).

**Single gets**, from 0.7.0. A get or revert of one key that stated a version within a restore found any object, so a loop of them read the half-restored prefix. It now finds only an entry of `versions`: an object that this
version has written, or that the next replaces (`TestSingleGetWithinAnEndedRestoreFindsOnlyAListedVersion`). A first form applied that to whole restores too, and refused their objects, which report their original versions. Those replace nothing, so they need no rule.

**What remains.** The objects of two adjacent commits of the restore are readable at one version. One version is both the write of a restored object and the last of a replaced one,
and `versions` lists both, so no rule can refuse the pair and keep each entry readable.

**Test.** `TestSnapshotWithinAnEndedRestoreReadsNoPartOfIt`. The testers' scripts `gets-serve-half-restored-state` and `retried-transaction-reads-half-restored-state` pass.
