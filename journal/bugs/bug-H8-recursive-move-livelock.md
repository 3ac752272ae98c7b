# A recursive move livelocked with a writer in a subfolder

**Found by** a model-made test of the connectors. `mv -r` of 40,000 objects, beside one put every 20 ms into a subfolder, still ran after 45 s and had written 450 MiB.

**Cause.** After a conflict the move took a turn on the source folder. A writer registers only at its key's own folder, and at no more than four, so it did not wait,
and every attempt conflicted. `Transact` retries until its context ends, and `--timeout` bounded only each call.

**Fix.** A turn can lock prefixes. The lock goes to every node, since any may receive a commit. A node finishes its proposals in flight under the prefixes before the
holder takes its snapshot, and delays later ones. `Transact` locks after a conflict. A transaction that nobody retries (`Begin`, or a raw `Commit`) locks before its first
attempt, unless it has a snapshot. `MovePrefix`, `CopyPrefix` and `DeletePrefix` without a deadline end their retries after `Config.Timeout`. Locks are advisory, so the log is unchanged.

| Rejected option | Reason |
|---|---|
| Writers register at every ancestor folder | Every commit would pay, and the root folder's home would see all of them |
| Check the locks when a commit arrives | A commit that then waits for a folder's turn would keep the lock from draining |
| The older of two locks always wins | A steady stream of small recursive writes would always have an older one. The longer hold wins, and it grows with each conflict |

**Tests.** `TestRecursiveMoveCommitsBesideAnyWriter`, `TestTransactionsOnSubtreesCommitBesideWriters`, `TestRecursiveWriteWithoutASnapshotCommitsAtItsFirstAttempt`,
`TestAbandonedPrefixLockDelaysOnlyItsWriters`, `TestRecursiveWriteEndsItsRetriesAtTheTimeout`. With the reproduction script `recursive-move-livelocks-with-subfolder-writer`, the move takes 0.4 s and 2 MiB.
Beside eight HTTP and S3 writers, 12 recursive operations on 45,000 objects all committed, and all 3,298 puts succeeded, the slowest in 0.54 s.

**Cost.** A lock takes two messages to every node, and four more for each second of its commit. A silent node delays it by 300 ms. Writers under the prefix wait for one attempt, at most 8 s,
and a raw caller gets `overloaded` after 2 s. An attempt that takes over 8 s can still lose every conflict, and then fails with `conflict`.
