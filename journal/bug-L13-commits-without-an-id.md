# Commits without an id were guarded only in part

**Found by** model-made tests of the HTTP interfaces. A stalled JSON or gRPC `Commit` without an id undid a newer write if it was recursive,
or was the retry after a conflict. New tests showed the same for a key beyond its first 16, and for a commit with a stated snapshot.

**Cause.** The [guard](bug-L13-late-write.md) took the keys from the request, where those of a recursive write are unknown. And it dropped its dependencies
after a conflict, because commits that share a key would otherwise queue until all had stalled.

**First fix.** An attempt either depended on every planned key, or had no such dependency, and the leader appended it only within the request's first second.
That append deadline is a time on the leader's own monotonic clock, which gateways learn from its responses, so it needs no agreement of clocks and no change of the log.

Further model-made tests showed two mistakes. A caller can give up within that second, so its next put was still undone. And a commit that missed the deadline
was planned again: it lost its prefix lock, waited for the memory of its own first plan, or conflicted with a write that preceded the request.

**Fix.** Under a `gateway.WriteGuard`, each record depends on every key that it writes. If such a dependency aborts it, the gateway keeps the plan, turn and lock:

1. It takes a turn on the contended key, and a fresh snapshot. Small commits that lose on that key meanwhile share the turn.
2. A record without writes certifies each transaction's own reads, and the gateway checks that its caller still waits.
   If the request has stalled, it leaves the group, and the change journal must show no newer write of its keys.
3. Another record without writes certifies the dependencies of the whole group, and the members' records are chained to it in the same log entry.
   A member that reads a write of an earlier one waits for the next round.

An earlier form replaced the dependency on a key by the append deadline after two conflicts. A caller that gave up within the first second could then have its next write of that key undone.
With turns on single keys only, 60 clients that wrote three of 20 keys got 503 for 13% of their commits. A group that loses now queues for the folder around its keys, and that load had no refusal.
Under CPU load such a group then lost repeatedly to those with a turn on a key, so it returns to a key in a subfolder that all its members write.
The outcome of a resent record names no key, so its conflict is retried too. That was found by reading, and has no test.

A commit into thousands of folders depends on several ranges of [folder tombstones](bug-L13-slow-body-after-a-stall.md). A single range had let unrelated deletes refuse it.

Rejected: a deadline in log time, which stands still during an election, a dependency on the whole destination prefix, which any busy folder would break,
and a second snapshot in each record, which changes the log.

## Partial names

The delete of a partial name by a token whose prefix ends inside that name wrote no folder tombstone. It now writes one for the token's prefix.
A guarded write depends on those of the tokens around its key, which also covers a stalled S3 body.

That missed a token that the node did not know when it planned the write. So the delete also writes a tombstone for its map epoch, and a guarded write depends on those of all later epochs than its own.
A model-made test showed that any change of the map then let such deletes refuse another tenant's slow commit. The tombstone now names the first epoch at which the node saw the token,
and each retry takes its tombstones from the newest map (`TestPartialNameDeletesOfAnotherTenantRefuseNoCommit`; the reproduction script `foreign-delete-refuses-commit` passes).
Rejected: a dependency on every prefix of a key, which takes one read key for each character.

Periodic deletes of `acme/tmp-` refused a slow commit under `acme/team/`, because both names share a tombstone. After a conflict on a folder tombstone, the commit now depends on
the exact prefixes of its keys in that scope, if there are at most 3,072 (`TestSlowCommitIsRefusedOnlyByDeletesOfItsOwnPrefixes`; the reproduction script `sibling-delete-refuses-commit` passes).
Rejected: reusing the stored bundle for the retry, since its first snapshot decides when it is collected.

## Tests

`TestStalledCommitIsRefusedOnlyForANewerWriteOfItsKeys`, `TestCommitThatStallsInFlightUndoesNoNewerWrite`, `TestStalledRetryOfACommitUndoesNoNewerWrite`,
`TestLateCommitUndoesNoPartialNameDelete` and `TestStalledPutUndoesNoPartialNameDeleteOfAToken` fail without either fix.
`TestCommitWithAnEarlyTimeoutUndoesNoNewerWrite`, `TestStalledCommitWithASnapshotConflictsOnlyOnItsReads`, `TestSlowCommitWithoutAnIDKeepsItsPrefixLock`,
`TestWideCommitDependsOnNoUnrelatedTombstone` and `TestPutInFlightUndoesNoPartialNameDeleteOfANewToken` fail with only the first.
`TestContendedCommitsWithoutAnIDConflictOnlyOnTheirReads` checks that groups lose no update and refuse no commit.

The reproduction scripts `late-commit-within-a-second-undoes-put`, `commit-without-id-loses-its-lock`, `earlier-write-refuses-slow-commit`,
`retry-of-large-commit-waits-for-itself` and `unrelated-delete-refuses-wide-commit` pass.

## Cost

A commit without an id that takes over a second gets 503 if one of its keys is written meanwhile, and needs the change journals of those keys if it
waited that long for its snapshot. Each conflict stores the bundle again, and steps 2 and 3 take a version each.
In single runs of 3 s with 30 to 300 clients, loads on shared keys committed 0.3 to 1.9 times as much as with the append deadline; random subsets of few keys lose most.
A commit that loses conflicts for over 1 s gets 503. Each guarded record has one more range.
The append deadline now only bounds [change times](bug-W8-delayed-write-across-backup.md). The leader reads its clock just before the append, not atomically with it.
