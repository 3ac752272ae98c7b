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

1. It takes its principal's turn for retries, which that principal's small commits on the node share. It waits up to 100 ms for the holders of turns on their keys,
   takes a prefix lock on those keys, and then a fresh snapshot. A member that another transaction's lock blocks leaves the group.
2. A record without writes certifies each transaction's own reads, and the gateway checks that its caller still waits.
   If the request has stalled, it leaves the group, and the change journal must show no newer write of its keys.
3. Another record without writes certifies the dependencies of the whole group, and the members' records are chained to it in the same log entry.
   A member that reads a write of an earlier one waits for the next round.

An earlier form replaced the dependency on a key by the append deadline after two conflicts. A caller that gave up within the first second could then have its next write of that key undone.
The outcome of a resent record names no key, so its conflict is retried too. That was found by reading, and has no test.

A commit into thousands of folders depends on several ranges of [folder tombstones](bug-L13-slow-body-after-a-stall.md). A single range had let unrelated deletes refuse it.

Rejected: a deadline in log time, which stands still during an election, a dependency on the whole destination prefix, which any busy folder would break,
and a second snapshot in each record, which changes the log.

## Turns alone did not suffice

The first retry groups took only a turn: on the contended key, and after another conflict on the folder around their keys. Model-made tests of ordinary loads showed false refusals.
Such a turn blocks no writer of a key in another folder, and hidden tombstones put the recursive commits of all principals into one group.
These are committed and refused commits in single runs of 12 s on a busy machine:

| Reproduction script | Unguarded (f7230d1) | Turns | Locks |
|---|---|---|---|
| `shared-manifest-refuses-commits` | 8,014 and 0 | 1,333 and 8 | 2,732 and 0 |
| `two-busy-keys-refuse-commit` | 215 and 0 | 24 and 5 | 122 and 0 |
| `tenants-share-a-retry-group` | 569 and 0 | 109 and 8 | 113 and 0 |

Tried on the way: a lock only after the second conflict was slower in total, since the round between mostly lost. A retry's lock first made other retries leave their groups, and had no priority
over the lock of a recursive commit, which both caused refusals. It then starved HTTP puts, whose retries hold only a turn. So the retry waits for such turns, and `TakeTurn` waits for the retry's lock.

Twelve clients that replaced one folder got 503 even with the append deadline: each took its snapshot before the locks ahead of it had ended. Such a commit now waits for them first.
That raised a run of 5 s from 265 commits and 19 failures to 1,017 and 12. **Still open:** those 12 got 503 after up to 2 s. From reading, a node that sees a new lock
before the release of the previous one counts it to the old lock period, and its own requests wait for that period's end. This has no deterministic test.

See `TestCommitsWithAReadAndASharedKeyAreNotRefused`, `TestCommitOfTwoBusyKeysIsNotRefused`, `TestBusyKeysOfAnotherPrefixRefuseNoRecursiveCommit` and `TestConcurrentReplacementsOfAFolderRarelyAbort`.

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
A model-made test of recorded histories counted about 550 versions for 300 contended commits. The manual now says that retries may take versions.
In single runs, loads on shared keys committed 0.65 to 1.0 times as much as with the append deadline, and about half with a link delay of 20 ms.
At that delay a contended commit takes 0.6 to 0.9 s, so some runs had refusals. HTTP puts of the same keys then got 503 in 17 of 28 calls, against 12 of 28 with the append deadline.
A commit that loses conflicts for over 1 s gets 503, which is open (`TestKnownIssueContendedCommitsWithoutAnIDAreRefusedOnSlowLinks`). Each guarded record has one more range.
A model-made test found two more triggers. With a cut link between two followers, each lock waited 300 ms for the silent peer, and 6% of commits were refused. Locks now skip such a peer
(`TestPrefixLockDoesNotWaitForASilentPeer`); two runs of `cut-link-refuses-contended-commits` then refused 0 of 8,581 and 17 of 7,091. Beside seven deletes of the folder a second, up to 6% are still refused.
The append deadline now only bounds [change times](bug-W8-delayed-write-across-backup.md). The leader reads its clock just before the append, not atomically with it.
