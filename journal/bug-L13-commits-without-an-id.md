# Commits without an id were guarded only in part

**Found by** model-made tests of the HTTP interfaces. A stalled JSON or gRPC `Commit` without an id undid a newer write if it was recursive,
or was the retry after a conflict. New tests showed the same for a key beyond its first 16, and for a commit with a stated snapshot.

**Cause.** The [guard](bug-L13-late-write.md) took the keys from the request, where those of a recursive write are unknown. And it dropped its dependencies
after a conflict, because commits that share a key would otherwise queue until all had stalled.

**First fix.** An attempt either depended on every planned key, or had no such dependency, and the leader appended it only within the request's first second.
That append deadline is a time on the leader's own monotonic clock, which gateways learn from its responses, so it needs no agreement of clocks and no change of the log.

Further model-made tests showed two mistakes. A caller can give up within that second, so its next put was still undone. And a commit that missed the deadline
was planned again: it lost its prefix lock, waited for the memory of its own first plan, or conflicted with a write that preceded the request.

**Fix.** Under a `gateway.WriteGuard`, the first record always depends on every key that it writes. If such a dependency aborts it, the gateway keeps the plan, turn and lock:

1. A record without writes certifies the transaction's own reads. Its version is the snapshot of the next record, which has all dependencies too.
   If the request has stalled, the change journal must also show no newer write of its keys.
2. After a further conflict within the first second, the append deadline replaces the dependency on that key. After two such keys it replaces all.

A commit into thousands of folders depends on several ranges of [folder tombstones](bug-L13-slow-body-after-a-stall.md). A single range had let unrelated deletes refuse it.

Rejected: a deadline in log time, which stands still during an election, a dependency on the whole destination prefix, which any busy folder would break,
and a second snapshot in each record, which changes the log.

**Still open:** in step 2, a caller that gives up within the first second can have its next write of the contended key undone
(`TestKnownIssueCommitWithAnEarlyTimeoutUndoesAWriteOfAContendedKey`). Certification cannot tell that write from the concurrent ones.

## Partial names

The delete of a partial name by a token whose prefix ends inside that name wrote no folder tombstone. It now writes one for the token's prefix.
A guarded write depends on those of the tokens around its key, which also covers a stalled S3 body.

That missed a token that the node did not know when it planned the write. So the delete also writes a tombstone for its map epoch, and a guarded write depends on those of all later epochs than its own.
A model-made test showed that any change of the map then let such deletes refuse another tenant's slow commit. The tombstone now names the first epoch at which the node saw the token,
and each retry takes its tombstones from the newest map (`TestPartialNameDeletesOfAnotherTenantRefuseNoCommit`; the reproduction script `foreign-delete-refuses-commit` passes).
Rejected: a dependency on every prefix of a key, which takes one read key for each character.

## Tests

`TestStalledCommitIsRefusedOnlyForANewerWriteOfItsKeys`, `TestCommitThatStallsInFlightUndoesNoNewerWrite`, `TestStalledRetryOfACommitUndoesNoNewerWrite`,
`TestLateCommitUndoesNoPartialNameDelete` and `TestStalledPutUndoesNoPartialNameDeleteOfAToken` fail without either fix.
`TestCommitWithAnEarlyTimeoutUndoesNoNewerWrite`, `TestStalledCommitWithASnapshotConflictsOnlyOnItsReads`, `TestSlowCommitWithoutAnIDKeepsItsPrefixLock`,
`TestWideCommitDependsOnNoUnrelatedTombstone` and `TestPutInFlightUndoesNoPartialNameDeleteOfANewToken` fail with only the first.

The reproduction scripts `late-commit-within-a-second-undoes-put`, `commit-without-id-loses-its-lock`, `earlier-write-refuses-slow-commit`,
`retry-of-large-commit-waits-for-itself` and `unrelated-delete-refuses-wide-commit` pass.

## Cost

A commit without an id that takes over a second gets 503 if one of its keys is written meanwhile, and needs the change journals of those keys if it
waited that long for its snapshot. Each conflict stores the bundle again, and step 1 takes a version. With 60 clients on five shared keys, one run committed up to a third less than before the guard; with one shared key it lost nothing.
Each guarded record has one more range. Commits with a deadline travel in batches of their own. The leader reads its clock just before the append, not atomically with it.
