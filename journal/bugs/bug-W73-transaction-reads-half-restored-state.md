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

**Adjacent commits.** One version was both the write of a restored object and the last of a replaced one, so single gets read both, and a restore of two commits as a whole. No rule could refuse the pair while `ScanVersions` named
that version for both. From cluster version 7 it names the start of the restore for the replaced object, and a version within the restore serves only restored ones.

| Option | Against |
|---|---|
| An empty commit after each one of the restore | It serializes the restore, and fixes no earlier one |
| Name the replaced object's own version | After a forced recovery, that may be unreadable |
| **Name the start of the restore** | `last_version + 1` is then no write of the key. The S3 gateway's search for a successor falls back to a linear scan there |

**What remains.** If a retention begins or a purge commits during the restore, its start is unreadable. The replaced object then keeps its last version within the restore, since it would otherwise be lost, and the pair is readable.
So it is before `finalize-upgrade`, when a node of 0.6.0 may have listed the versions.

**Test.** `TestSnapshotWithinAnEndedRestoreReadsNoPartOfIt`. The testers' scripts `gets-serve-half-restored-state` and `retried-transaction-reads-half-restored-state` pass.
